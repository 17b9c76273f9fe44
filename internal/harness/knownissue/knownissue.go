// Package knownissue marks the tests of bugs that are still open, which docs/known-issues.md lists.
//
// Such a test runs like any other, and passes for as long as it shows its bug. A failure of its
// set-up is an ordinary failure, so it cannot go on passing for the wrong reason.
package knownissue

import "testing"

// Expect takes what a test saw of a bug, and fails the test if that is nothing. The name is that of the bug's page
// in journal/bugs, if it has one of its own.
func Expect(t testing.TB, name string, shown error) {
	t.Helper()
	if shown == nil {
		t.Errorf("%s no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", name)
		return
	}
	t.Logf("known issue %s, expected to fail: %v", name, shown)
}

//go:build nextformat

package formats

// ThisBuild is the running binary, which stands in for the next release in tests.
const ThisBuild = Build(Rehearsal)

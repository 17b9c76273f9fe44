package main

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchkv/larch/internal/network/certs"
)

func TestAnExpiredCertificateIsNamedAsTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, dir := t.TempDir(), t.TempDir()
		var flag certsFolder
		if err := errors.Join(certs.NewAuthority(authority, 3*time.Hour),
			certs.IssueNode(authority, dir, []string{"localhost"}, time.Hour), flag.UnmarshalText([]byte(dir))); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Hour)
		if err := flag.UnmarshalText([]byte(dir)); err == nil || !strings.Contains(err.Error(), "expired at") {
			t.Errorf("got %v", err)
		}
	})
}

package certs

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// mountSecret lays out a new certificate in dir as the kubelet does a secret of cert-manager's. Each file is a link
// through the link ..data, which a renewal replaces.
func mountSecret(t *testing.T, authority, dir string, kind Kind) {
	version := t.TempDir()
	if kind == Node {
		must(t, IssueNode(authority, version, []string{host}, time.Hour))
	} else {
		must(t, IssueAdmin(authority, version, "ann", time.Hour))
	}
	certificate, key := kind.files(version)
	must(t, os.Rename(certificate, filepath.Join(version, "tls.crt")))
	must(t, os.Rename(key, filepath.Join(version, "tls.key")))
	must(t, os.Symlink(version, filepath.Join(dir, "..data_tmp")))
	must(t, os.Rename(filepath.Join(dir, "..data_tmp"), filepath.Join(dir, "..data")))
	for _, name := range []string{"ca.crt", "tls.crt", "tls.key"} {
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(dir, name)); !os.IsExist(err) {
			must(t, err)
		}
	}
}

func TestANodeReadsAndRenewsAKubernetesSecret(t *testing.T) {
	authority, dir := newAuthority(t), t.TempDir()
	mountSecret(t, authority, dir, Node)
	ring, err := Open(dir, host)
	must(t, err)
	mountSecret(t, authority, dir, Node)
	if changed, err := ring.Reload(); !changed || err != nil {
		t.Errorf("after a renewal, Reload returned %v, %v", changed, err)
	}
}

func TestASecretGrantsWhatItsCertificateSays(t *testing.T) {
	authority := newAuthority(t)
	server := newNode(t, authority).API()
	for _, kind := range []Kind{Node, Admin} {
		dir := t.TempDir()
		mountSecret(t, authority, dir, kind)
		if got, err := shake(t, client(t, dir), server); got != kind || err != nil {
			t.Errorf("a secret of the kind %q was taken for %q: %v", kind, got, err)
		}
	}
}

func TestANodeRefusesAnAdminsSecret(t *testing.T) {
	dir := t.TempDir()
	mountSecret(t, newAuthority(t), dir, Admin)
	if _, err := Open(dir, host); err == nil || !strings.Contains(err.Error(), "tls.crt: it is not a node's") {
		t.Errorf("Open returned %v", err)
	}
}

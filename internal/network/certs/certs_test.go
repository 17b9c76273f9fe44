package certs

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const host = "127.0.0.1"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t *testing.T) string {
	dir := t.TempDir()
	must(t, NewAuthority(dir, time.Hour))
	return dir
}

func newNode(t *testing.T, authority string) *Ring {
	dir := t.TempDir()
	must(t, IssueNode(authority, dir, []string{host}, time.Hour))
	r, err := Open(dir, host)
	must(t, err)
	return r
}

func client(t *testing.T, dir string) *tls.Config {
	config, err := Client(dir)
	must(t, err)
	return config
}

// shake returns what the server makes of the client, or why either gave up.
func shake(t *testing.T, client, server *tls.Config) (Kind, error) {
	l, err := net.Listen("tcp", host+":0")
	must(t, err)
	defer l.Close()
	dialled := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", l.Addr().String(), client)
		if err == nil {
			defer conn.Close()
		}
		dialled <- err
	}()
	raw, err := l.Accept()
	must(t, err)
	defer raw.Close()
	conn := NewServer(1).Accept(raw, server)
	err = conn.Handshake()
	state := conn.ConnectionState()
	return Holder(&state), errors.Join(err, <-dialled)
}

func TestOnlyANodePassesForANode(t *testing.T) {
	authority, adminDir, forgedDir := newAuthority(t), t.TempDir(), t.TempDir()
	must(t, IssueAdmin(authority, adminDir, host, time.Hour))
	// Another issuer's mistake: a client's certificate with a node's unit.
	must(t, issue(authority, forgedDir, Node, &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}, time.Hour))
	node := newNode(t, authority)

	for want, config := range map[Kind][]*tls.Config{
		Node:   {newNode(t, authority).Peer()},
		Admin:  {client(t, adminDir)},
		Nobody: {client(t, authority), client(t, forgedDir)},
	} {
		for _, c := range config {
			if got, err := shake(t, c, node.API()); got != want || err != nil {
				t.Errorf("at an API port, %q was taken for %q: %v", want, got, err)
			}
			if _, err := shake(t, c, node.Peer()); (err == nil) != (want == Node) {
				t.Errorf("%q, dialling as a peer: %v", want, err)
			}
			if _, err := shake(t, node.Peer(), c); (err == nil) != (want == Node) {
				t.Errorf("%q, listening as a peer: %v", want, err)
			}
		}
	}

	stranger := newNode(t, newAuthority(t)).Peer()
	stranger.RootCAs = node.Peer().RootCAs
	if _, err := shake(t, stranger, node.Peer()); err == nil {
		t.Error("another authority's node was let in")
	}
}

func TestAForeignCertificateLeavesItsHolderToBeJudgedByAToken(t *testing.T) {
	authority := newAuthority(t)
	config, foreign := client(t, authority), newNode(t, newAuthority(t)).Peer().Certificates[0]
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreign, nil } // as OpenSSL does
	holder, err := shake(t, config, newNode(t, authority).API())
	if holder != Nobody || err != nil {
		t.Errorf("it was taken for %q: %v", holder, err)
	}
}

func TestACertificateConfersNothingWithoutItsKeyOrOutOfItsTime(t *testing.T) {
	authority, expiredDir := newAuthority(t), t.TempDir()
	must(t, issue(authority, expiredDir, Admin, &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}, time.Nanosecond))
	node, foreign := newNode(t, authority), newNode(t, newAuthority(t)).Peer().Certificates[0]
	own := node.Peer().Certificates[0].Certificate
	for name, test := range map[string]struct {
		shown tls.Certificate
		fails bool
	}{
		"a node's, with another key":        {tls.Certificate{Certificate: own, PrivateKey: foreign.PrivateKey}, true},
		"a node's, behind a foreign one":    {tls.Certificate{Certificate: slices.Concat(foreign.Certificate, own), PrivateKey: foreign.PrivateKey}, false},
		"an admin's, which has now expired": {client(t, expiredDir).Certificates[0], true},
	} {
		for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
			config := client(t, authority)
			config.MinVersion, config.MaxVersion = version, version
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &test.shown, nil }
			if holder, err := shake(t, config, node.API()); holder != Nobody || (err != nil) != test.fails {
				t.Errorf("%s, was taken for %q by %s: %v", name, holder, tls.VersionName(version), err)
			}
		}
	}
}

func TestReload(t *testing.T) {
	first, second := newAuthority(t), newAuthority(t)
	node := newNode(t, first)
	api := node.API()
	if changed, err := node.Reload(); changed || err != nil {
		t.Errorf("with nothing new: %v, %v", changed, err)
	}

	must(t, os.WriteFile(filepath.Join(node.dir, "node.crt"), []byte("half a file"), 0o644))
	if _, err := node.Reload(); err == nil {
		t.Error("a damaged certificate was loaded")
	}
	_, err := shake(t, client(t, first), api)
	must(t, err)

	must(t, IssueNode(second, node.dir, []string{host}, time.Hour))
	if changed, err := node.Reload(); !changed || err != nil {
		t.Fatalf("after a renewal: %v, %v", changed, err)
	}
	_, err = shake(t, client(t, second), api)
	must(t, err)
}

func TestARenewedIntermediateIsLoadedAndCountsForTheExpiry(t *testing.T) {
	const day = 24 * time.Hour
	dir := t.TempDir()
	authority := func(name string, parent *tls.Certificate) *tls.Certificate {
		certificate, key := filepath.Join(dir, name+".crt"), filepath.Join(dir, name+".key")
		must(t, create(certificate, key, &x509.Certificate{Subject: pkix.Name{CommonName: name}, KeyUsage: x509.KeyUsageCertSign, IsCA: true}, parent, 100*day))
		pair, err := tls.LoadX509KeyPair(certificate, key)
		must(t, err)
		return &pair
	}
	root := authority("root", nil)
	between := authority("ca", root)
	node := &Ring{dir: t.TempDir(), host: host}
	must(t, IssueNode(dir, node.dir, []string{host}, 10*day))
	must(t, os.Rename(filepath.Join(dir, "root.crt"), filepath.Join(node.dir, authorityFile)))
	leaf, err := os.ReadFile(filepath.Join(node.dir, "node.crt"))
	must(t, err)
	for _, lasts := range []time.Duration{day, 2 * day} {
		between.Leaf.NotAfter = time.Now().Add(lasts).Truncate(time.Second)
		renewed, err := x509.CreateCertificate(rand.Reader, between.Leaf, root.Leaf, between.Leaf.PublicKey, root.PrivateKey)
		must(t, err)
		must(t, os.WriteFile(filepath.Join(node.dir, "node.crt"), slices.Concat(leaf, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed})), 0o644))
		if changed, err := node.Reload(); !changed || err != nil {
			t.Fatalf("with an intermediate for %v: %v, %v", lasts, changed, err)
		}
		if !node.Expires().Equal(between.Leaf.NotAfter) {
			t.Errorf("it expires at %v, and its intermediate at %v", node.Expires(), between.Leaf.NotAfter)
		}
	}

	// Clients that trust only the root go by what the node sends, whatever its own ca.crt has.
	bundle := slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: between.Leaf.Raw}), // as it first was, for 100 days
	)
	must(t, os.WriteFile(filepath.Join(node.dir, authorityFile), bundle, 0o644))
	if _, err := node.Reload(); err != nil || !node.Expires().Equal(between.Leaf.NotAfter) {
		t.Errorf("it expires at %v, and the intermediate that it sends at %v (%v)", node.Expires(), between.Leaf.NotAfter, err)
	}
}

func TestMistakesAreExplained(t *testing.T) {
	authority, adminDir := newAuthority(t), t.TempDir()
	must(t, IssueAdmin(authority, adminDir, "ann", time.Hour))
	must(t, os.Rename(filepath.Join(adminDir, "admin.crt"), filepath.Join(adminDir, "node.crt")))
	must(t, os.Rename(filepath.Join(adminDir, "admin.key"), filepath.Join(adminDir, "node.key")))
	open := func(dir, host string) error {
		_, err := Open(dir, host)
		return err
	}
	for advice, err := range map[string]error{
		"another folder":           NewAuthority(authority, time.Hour),
		"larch cert ca":            IssueNode(t.TempDir(), t.TempDir(), []string{host}, time.Hour),
		"without ports":            IssueNode(authority, t.TempDir(), []string{"a:7400"}, time.Hour),
		"larch cert node`":         open(t.TempDir(), host),
		"larch cert node 10.1.1.1": open(newNode(t, authority).dir, "10.1.1.1"),
		"not a node's":             open(adminDir, host),
	} {
		if err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want an error with %q", err, advice)
		}
	}
	if info, err := os.Stat(filepath.Join(authority, authorityKeyFile)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the authority's key: %v, %v", info, err)
	}
}

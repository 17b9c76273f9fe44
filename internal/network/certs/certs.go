// Package certs makes a cluster's certificates and turns them into TLS settings.
//
// One authority signs two kinds of certificate. A node's names its hosts, may
// serve, and has the organisational unit larch-node. An admin's may only be a
// client, and has the unit larch-admin. Every check for a node demands both the
// unit and the right to serve, so no client's certificate can pass for a node's.
package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The files of an authority. Its key belongs on no node.
const (
	authorityFile    = "ca.crt"
	authorityKeyFile = "ca.key"
)

// The names that a Kubernetes secret, such as one from cert-manager, gives a certificate of any kind and its key.
const (
	secretCertificateFile = "tls.crt"
	secretKeyFile         = "tls.key"
)

// Kind is what a certificate makes its holder. It also names the files: node.crt and node.key.
type Kind string

// The kinds.
const (
	Nobody Kind = ""
	Admin  Kind = "admin"
	Node   Kind = "node"
)

func (k Kind) unit() string { return "larch-" + string(k) }

func (k Kind) files(dir string) (certificate, key string) {
	return filepath.Join(dir, string(k)+".crt"), filepath.Join(dir, string(k)+".key")
}

// findPair returns the files of the certificate that a folder holds, and of its key. It prefers those that are named
// for one of the kinds, in order, to those of a Kubernetes secret. If there are none, it names the first kind's.
func findPair(dir string, kinds ...Kind) (certificate, key string, found bool) {
	for _, kind := range kinds {
		if certificate, key := kind.files(dir); !missing(certificate) && !missing(key) {
			return certificate, key, true
		}
	}
	if certificate := filepath.Join(dir, secretCertificateFile); !missing(certificate) {
		return certificate, filepath.Join(dir, secretKeyFile), true
	}
	certificate, key = kinds[0].files(dir)
	return certificate, key, false
}

// missing reports whether a file is known not to exist. Any other error is left for its reader to report.
func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Holder says what the other end of a connection has proved itself to be. state may be nil.
func Holder(state *tls.ConnectionState) Kind {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Nobody
	}
	return kindOf(state.VerifiedChains[0][0])
}

func kindOf(c *x509.Certificate) Kind {
	switch units := c.Subject.OrganizationalUnit; {
	case slices.Contains(units, Node.unit()) && slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth):
		return Node
	case slices.Contains(units, Admin.unit()):
		return Admin
	}
	return Nobody
}

func requireNode(state tls.ConnectionState) error {
	if Holder(&state) != Node {
		return errors.New("the certificate is not a node's; make one with `larch cert node`")
	}
	return nil
}

// Client returns the settings with which a command talks to a cluster. It trusts
// the folder's authority, and presents the node's or admin's certificate that is there, if any is.
func Client(dir string) (*tls.Config, error) {
	roots, err := readRoots(dir)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: roots, VerifyConnection: requireNode}
	if certificate, key, found := findPair(dir, Node, Admin); found {
		own, err := readPair(certificate, key)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{own}
	}
	return config, nil
}

func readRoots(dir string) (*x509.CertPool, error) {
	path, roots := filepath.Join(dir, authorityFile), x509.NewCertPool()
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; copy it from the folder that `larch cert ca` made", err)
	}
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate; copy it again from the folder that `larch cert ca` made", path)
	}
	return roots, nil
}

func readPair(certificate, key string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(certificate, key)
	if err != nil {
		return pair, fmt.Errorf("%s and its key cannot be used (`larch cert node` or `admin` makes them): %w",
			certificate, err)
	}
	return pair, nil
}

package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// backdating lets a machine whose clock is behind accept a new certificate.
const backdating = 24 * time.Hour

// NewAuthority makes an authority in a folder. It never replaces one.
func NewAuthority(dir string, lifetime time.Duration) error {
	certificate, key := filepath.Join(dir, authorityFile), filepath.Join(dir, authorityKeyFile)
	for _, path := range []string{certificate, key} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s exists, and replacing it would shut out all that it signed: choose another folder", path)
		}
	}
	// A name of its own keeps two authorities apart while one replaces the other.
	template := &x509.Certificate{
		Subject:  pkix.Name{Organization: []string{"Larch"}, CommonName: "Larch authority " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, MaxPathLenZero: true,
	}
	return create(certificate, key, template, nil, lifetime)
}

// IssueNode fills the folder out with all that a node at those hosts needs, in place of what it had.
func IssueNode(authorityDir, out string, hosts []string, lifetime time.Duration) error {
	if len(hosts) == 0 {
		return errors.New("name the hosts at which the node is reached")
	}
	template := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}}
	template.Subject.CommonName = hosts[0]
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host == "" || strings.ContainsAny(host, ":/, ") {
			return fmt.Errorf("%q is not a host: give names or IP addresses, without ports, separated by spaces", host)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return issue(authorityDir, out, Node, template, lifetime)
}

// IssueAdmin fills the folder out with all that an operator of that name needs.
func IssueAdmin(authorityDir, out, name string, lifetime time.Duration) error {
	template := &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	template.Subject.CommonName = name
	return issue(authorityDir, out, Admin, template, lifetime)
}

func issue(authorityDir, out string, kind Kind, template *x509.Certificate, lifetime time.Duration) error {
	roots := filepath.Join(authorityDir, authorityFile)
	authority, err := tls.LoadX509KeyPair(roots, filepath.Join(authorityDir, authorityKeyFile))
	if err != nil {
		return fmt.Errorf("%s holds no authority (`larch cert ca` makes one): %w", authorityDir, err)
	}
	template.Subject.Organization, template.Subject.OrganizationalUnit = []string{"Larch"}, []string{kind.unit()}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	certificate, key := kind.files(out)
	if err := create(certificate, key, template, &authority, lifetime); err != nil {
		return err
	}
	trusted, err := os.ReadFile(roots)
	if err != nil {
		return err
	}
	return replace(filepath.Join(out, authorityFile), trusted, 0o644)
}

// create writes a new key and its certificate, which is self-signed if there is no authority.
func create(certificatePath, keyPath string, template *x509.Certificate, authority *tls.Certificate, lifetime time.Duration) error {
	if lifetime <= 0 {
		return errors.New("the lifetime must be more than zero")
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(lifetime)
	template.BasicConstraintsValid = true
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := replace(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600); err != nil {
		return err
	}
	return replace(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o644)
}

// replace writes a file in one step, since a running node may read it at any moment.
func replace(path string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), path)
}

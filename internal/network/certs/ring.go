package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Ring is a node's certificate and the authorities that it trusts, as last read
// from its folder. A Reload affects every later handshake, and no open connection.
type Ring struct {
	dir, host string
	current   atomic.Pointer[keys]
}

type keys struct {
	own     tls.Certificate
	roots   *x509.CertPool
	expires time.Time // set by check
}

// Open reads the folder of the node that others reach at host.
func Open(dir, host string) (*Ring, error) {
	r := &Ring{dir: dir, host: host}
	_, err := r.Reload()
	return r, err
}

// Reload reads the folder again. Files that would not work, such as those of a
// renewal that is half copied, are an error and leave the Ring as it was.
func (r *Ring) Reload() (changed bool, err error) {
	var k keys
	certificate, key, _ := findPair(r.dir, Node)
	k.own, err = readPair(certificate, key)
	if err != nil {
		return false, err
	}
	k.roots, err = readRoots(r.dir)
	if err != nil {
		return false, err
	}
	if old := r.current.Load(); old != nil && old.roots.Equal(k.roots) && slices.EqualFunc(old.own.Certificate, k.own.Certificate, bytes.Equal) {
		return false, nil
	}
	if err := k.check(r.host); err != nil {
		return false, fmt.Errorf("%s: %w; make another with `larch cert node %s`", certificate, err, r.host)
	}
	r.current.Store(&k)
	return true, nil
}

// check judges the node's own certificate as its peers will.
func (k *keys) check(host string) error {
	if kindOf(k.own.Leaf) != Node {
		return fmt.Errorf("it is not a node's certificate, which has the unit %s and may serve", Node.unit())
	}
	between, sent := x509.NewCertPool(), []*x509.Certificate(nil)
	for _, raw := range k.own.Certificate[1:] {
		if c, err := x509.ParseCertificate(raw); err == nil {
			between.AddCert(c)
			sent = append(sent, c)
		}
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: host, Roots: k.roots, Intermediates: between, KeyUsages: []x509.ExtKeyUsage{usage}}
		chains, err := k.own.Leaf.Verify(options)
		if err != nil {
			return err
		}
		for i := range chains { // a client may need what is sent, though our own authorities do not
			chains[i] = slices.Concat(chains[i], sent)
		}
		k.expires = lastsUntil(chains)
	}
	return nil
}

// lastsUntil returns when the last of some chains runs out. Each does with its first certificate to.
func lastsUntil(chains [][]*x509.Certificate) (last time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(last) {
			last = first.NotAfter
		}
	}
	return last
}

// Expires returns when the node's certificate runs out, or one on which it rests.
func (r *Ring) Expires() time.Time { return r.current.Load().expires }

// config has no resumption, so each connection is judged by the authorities of its own time.
func (r *Ring) config() *tls.Config {
	k := r.current.Load()
	return &tls.Config{
		MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{k.own}, RootCAs: k.roots, ClientCAs: k.roots,
	}
}

// Peer returns the settings for either end of one connection between nodes.
func (r *Ring) Peer() *tls.Config {
	c := r.config()
	c.ClientAuth, c.VerifyConnection = tls.RequireAndVerifyClientCert, requireNode
	return c
}

// OperatorProtocol is HTTP/2 by another name, with which a client says in its handshake that it will show an admin's token.
const OperatorProtocol = "larch-admin"

// Offering returns settings from API that also name the protocols which are spoken over TLS, the preferred first.
func Offering(api *tls.Config, protocols ...string) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c, err := api.GetConfigForClient(hello)
		if err == nil {
			c.NextProtos = protocols
		}
		return c, err
	}}
}

// API returns the settings for a port that clients use, with or without a
// certificate of their own. They follow reloads.
func (r *Ring) API() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		c := r.config()
		c.MinVersion, c.ClientAuth = tls.VersionTLS12, tls.VerifyClientCertIfGiven
		return c, nil
	}}
}

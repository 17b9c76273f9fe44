package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/routing/seeds"
)

// clusterFlags are embedded by every verb that talks to a cluster.
type clusterFlags struct {
	Addr addresses `help:"Addresses of some of the cluster's nodes." default:"127.0.0.1:7400" placeholder:"HOST:PORT"`
	// ClusterID keeps a verb from acting on the wrong cluster. It is off since the id must be looked up first: set
	// it in scripts. There is no gain to measure. See journal/identity.md.
	ClusterID clusterID `help:"Refuse any cluster but this one. larch status shows the id." name:"cluster-id" placeholder:"ID"`
	// Certs and Token are off since a node on loopback has neither: give them if the nodes have --certs, where the cost is stated. See journal/security.md.
	Certs certsFolder `help:"Use TLS, with this folder's ca.crt and any node's or admin's certificate in it." placeholder:"DIR" empty:"variable"`
	Token string      `help:"Token to present; it needs --certs. The variable keeps it out of the process list." empty:"variable"`
	outputFlags
}

// admin returns an admin client, which the caller must close.
func (f clusterFlags) admin() *adminclient.Client {
	var options []grpc.DialOption
	if f.Certs.config != nil {
		options = adminclient.RenewableCredentials(f.Certs.latest, f.Token)
	}
	c := adminclient.New(f.Addr, options...)
	c.Pin(f.ClusterID.id)
	return c
}

// dial returns a data client, which the caller must close.
func (f clusterFlags) dial(ctx context.Context, options ...client.Option) (*client.Client, error) {
	if f.Certs.config != nil {
		options = append(options, client.WithTLS(f.Certs.latest()), client.WithToken(f.Token))
	}
	return client.Dial(ctx, f.Addr, append(options, client.WithClusterID(f.ClusterID.text))...)
}

// clusterID is a flag that names a cluster.
type clusterID struct {
	text string
	id   uint64 // zero for any
}

func (c *clusterID) UnmarshalText(text []byte) (err error) {
	c.text = string(text)
	c.id, err = seeds.ParseCluster(c.text)
	return err
}

// certsFolder is a flag that names a folder made by `larch cert`.
type certsFolder struct {
	dir    string
	config *tls.Config // nil if there is none
}

func (f *certsFolder) UnmarshalText(text []byte) (err error) {
	*f = certsFolder{dir: string(text)}
	if f.dir == "" {
		return nil
	}
	if f.config, err = certs.Client(f.dir); err != nil {
		return err
	}
	// In TLS 1.3 a node's refusal comes after the handshake, where it looks like any other broken connection.
	for _, own := range f.config.Certificates {
		if end := own.Leaf.NotAfter; time.Now().After(end) {
			return fmt.Errorf("the certificate in %s expired at %s; make another with `larch cert`", f.dir, end.Format(time.RFC3339))
		}
	}
	return nil
}

// latest reads the folder again, since a verb that follows may outlast its certificate and its authority. While the
// files cannot be used, as between the copying of two of them, it returns what they first held.
func (f certsFolder) latest() *tls.Config {
	if config, err := certs.Client(f.dir); err == nil {
		return config
	}
	return f.config
}

// outputFlags are embedded by every verb that prints a result.
type outputFlags struct {
	// JSON gives output that can be parsed: turn it on in scripts. It is off since people read tables more easily.
	// Nothing was measured, and the journal has no entry on it.
	JSON bool `help:"Print JSON, for programs." name:"json"`
}

// print writes v as JSON if that was asked for, and otherwise calls forPeople.
func (f outputFlags) print(v any, forPeople func()) error {
	if !f.JSON {
		forPeople()
		return stdout.err
	}
	out := json.NewEncoder(dataOut())
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

// byteSize is a flag such as 512MiB or 4GB.
type byteSize int64

func (s *byteSize) UnmarshalText(text []byte) error {
	n, err := humanize.ParseBytes(string(text))
	if err != nil || int64(n) < 0 {
		return fmt.Errorf("%q is not a size: write it like 512MiB or 4GB", text)
	}
	*s = byteSize(n)
	return nil
}

func (s byteSize) String() string { return humanize.IBytes(uint64(s)) }

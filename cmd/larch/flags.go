package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/admin"
)

// clusterFlags are embedded by every verb that talks to a cluster.
type clusterFlags struct {
	Addr []string `help:"Addresses of some of the cluster's nodes." default:"127.0.0.1:7400" placeholder:"HOST:PORT"`
	outputFlags
}

// admin returns an admin client, which the caller must close.
func (f clusterFlags) admin() *admin.Client { return admin.NewClient(f.Addr) }

// dial returns a data client, which the caller must close.
func (f clusterFlags) dial(ctx context.Context, options ...client.Option) (*client.Client, error) {
	return client.Dial(ctx, f.Addr, options...)
}

// outputFlags are embedded by every verb that prints a result.
type outputFlags struct {
	JSON bool `help:"Print JSON, for programs." name:"json"`
}

// print writes v as JSON if that was asked for, and otherwise calls forPeople.
func (f outputFlags) print(v any, forPeople func()) error {
	if !f.JSON {
		forPeople()
		return nil
	}
	out := json.NewEncoder(os.Stdout)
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

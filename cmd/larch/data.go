package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/client"
)

// dataFlags are embedded by the verbs that read and write keys.
type dataFlags struct {
	clusterFlags
	Timeout time.Duration `help:"How long to keep trying." default:"10s"`
}

// with runs f on a connection to the cluster.
func (d dataFlags) with(ctx context.Context, f func(*client.Client) error) error {
	c, err := d.dial(ctx, client.WithTimeout(d.Timeout))
	if err != nil {
		return err
	}
	defer c.Close()
	return f(c)
}

// do runs one command. show turns its result into JSON fields, and a line for people.
func (d dataFlags) do(ctx context.Context, op client.Op, show func(client.Result) (fields, string)) error {
	return d.with(ctx, func(c *client.Client) error {
		result, err := c.Do(ctx, op)
		if errors.Is(err, client.ErrUnknown) && op.ID() != "" {
			return fmt.Errorf("%w; run it again with the id or hold %s to find out", err, legible(op.ID()))
		} else if err != nil {
			return err
		}
		forPrograms, forPeople := show(result)
		return d.print(forPrograms, func() { fmt.Fprintln(stdout, forPeople) })
	})
}

type fields = map[string]any

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"unicode/utf8"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
)

func init() {
	register(using, "get", "Print a plain value.", &getCmd{})
	register(using, "put", "Store a plain value.", &putCmd{})
	register(using, "del", "Remove a plain value.", &delCmd{})
	register(using, "exists", "Say whether a key holds anything.", &existsCmd{})
	register(using, "incr", "Add to a plain value that is an integer.", &incrCmd{})
	register(using, "scan", "List keys in order, with what they hold.", &scanCmd{})
}

// withBytes adds text to f under a name; or, if JSON cannot hold it, its base64 under name_base64.
func withBytes(f fields, name string, text []byte) fields {
	if utf8.Valid(text) {
		f[name] = string(text)
	} else {
		f[name+"_base64"] = text
	}
	return f
}

type getCmd struct {
	dataFlags
	keyArg
}

func (c *getCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		value, found, err := db.Get(ctx, c.Key)
		if err != nil {
			return err
		} else if !found {
			return fmt.Errorf("%s holds no value", legible(c.Key))
		}
		return c.print(withBytes(fields{}, "value", value), func() {
			if dataOut().Write(value); isTerminal(os.Stdout) { // a pipe gets the value and nothing else
				fmt.Fprintln(stdout)
			}
		})
	})
}

type putCmd struct {
	dataFlags
	keyArg
	Value string `arg:"" help:"The value; - reads it from standard input." empty:"word"`
	// These are SET's NX and XX, for a write that must not replace a value, or must not make one. They are off as in Redis.
	// There is no gain to measure, and the journal has no entry on them.
	IfAbsent  bool    `help:"Only if the key has no value." xor:"condition"`
	IfPresent bool    `help:"Only if the key has a value." xor:"condition"`
	IfEq      *string `help:"Only if the key has this value." xor:"condition" placeholder:"VALUE" empty:"word"`
}

func (c *putCmd) Run(ctx context.Context) (err error) {
	value := []byte(c.Value)
	if c.Value == "-" {
		value, err = io.ReadAll(io.LimitReader(os.Stdin, command.MaxValueBytes+1))
		if err != nil {
			return err
		}
	}
	var condition client.Condition
	switch {
	case c.IfAbsent:
		condition = client.IfAbsent()
	case c.IfPresent:
		condition = client.IfPresent()
	case c.IfEq != nil:
		condition = client.IfEqual([]byte(*c.IfEq))
	}
	return c.with(ctx, func(db *client.Client) error {
		stored, err := db.SetIf(ctx, c.Key, value, condition)
		if err != nil {
			return err
		} else if !stored {
			return errors.New("not stored: the condition does not hold")
		}
		return c.print(fields{"stored": true}, func() { fmt.Fprintln(stdout, "stored") })
	})
}

type delCmd struct {
	dataFlags
	keyArg
}

func (c *delCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Delete(c.Key), func(r client.Result) (fields, string) {
		if !r.Found {
			return fields{"deleted": false}, "there was nothing to delete"
		}
		return fields{"deleted": true}, "deleted"
	})
}

type existsCmd struct {
	dataFlags
	keyArg
}

func (c *existsCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Exists(c.Key), func(r client.Result) (fields, string) {
		return fields{"exists": r.Found}, strconv.FormatBool(r.Found)
	})
}

type incrCmd struct {
	dataFlags
	keyArg
	Delta int64 `arg:"" default:"1" help:"How much to add; negative to take away."`
}

func (c *incrCmd) Run(ctx context.Context) error {
	return c.do(ctx, client.Increment(c.Key, c.Delta), func(r client.Result) (fields, string) {
		return fields{"value": r.N}, strconv.FormatInt(r.N, 10)
	})
}

type scanCmd struct {
	dataFlags
	Start string `arg:"" optional:"" help:"The first key to list." empty:"word"`
	End   string `arg:"" optional:"" help:"The key to stop before. The default is no bound." empty:"word"`
	Limit int    `help:"List at most this many; 0 for all." default:"0"`
}

// Run prints rows as they arrive, so with --json each is an object on a line of its own.
func (c *scanCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(db *client.Client) error {
		for row, err := range db.Scan(ctx, c.Start, c.End, c.Limit) {
			if err != nil {
				return err
			}
			f, text := withBytes(fields{}, "key", []byte(row.Key)), legible(string(row.Value))
			if row.Stock != nil {
				f, text = withStock(f, *row.Stock), describeStock(*row.Stock)
			} else {
				withBytes(f, "value", row.Value)
			}
			if err := c.print(f, func() { fmt.Fprintf(stdout, "%s\t%s\n", legible(row.Key), text) }); err != nil {
				return err
			}
		}
		return nil
	})
}

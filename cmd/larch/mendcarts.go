package main

import (
	"context"
	"fmt"
	"io"

	"github.com/larchkv/larch/internal/server/adminclient"
)

// mendCarts brings the lines of carts back to what their records say, after a recovery that may have lost either.
// It names every one that differed, since whoever owns those orders should look at them.
func mendCarts(ctx context.Context, cluster *adminclient.Client, out io.Writer) error {
	audit, err := cluster.AuditCarts(ctx)
	if err == nil {
		err = cluster.MendCarts(ctx, audit.Differences)
	}
	if err != nil {
		return fmt.Errorf("%w; run larch verify --mend-carts once every range has a leader", err)
	}
	for _, d := range audit.Differences {
		switch {
		case d.Ahead:
			fmt.Fprintf(out, "%v. Within the id window, that key will not sell twice.\n", d)
		case d.Unsold:
			fmt.Fprintf(out, "%v. It is applied again.\n", d)
		case d.Stray():
			fmt.Fprintf(out, "%v. It is released, or sold if the cart was committed.\n", d)
		default:
			fmt.Fprintf(out, "%v. It is made to hold that again, if there is stock.\n", d)
		}
	}
	return nil
}

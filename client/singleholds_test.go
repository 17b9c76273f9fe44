package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// The client of format 8 made a cart in this way.
func TestACartOfSingleHoldsCanBeEnded(t *testing.T) {
	s := newShop(t, "")
	for _, l := range s.lines {
		_, err := s.Reserve(t.Context(), l.Key, "order", l.Quantity, time.Hour)
		check(t, err)
	}
	err := s.CommitCart(t.Context(), client.Cart{Hold: "order", Lines: s.lines})
	if !errors.Is(err, client.ErrInvalid) {
		check(t, err)
	}
	knownissue.Expect(t, "upgrade-changes-window-and-carts", err)
}

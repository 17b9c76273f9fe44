package core

import (
	"github.com/larchkv/larch/internal/routing/cartdriver"
)

// The driver of carts has one part in cartsShare of the node's memory, and at least leastCartBytes.
const cartsShare, leastCartBytes = 128, 4 << 20

// newCartDriver comes after the router is made, and before the host, which tells the driver of its ranges.
func (m *Member) newCartDriver(cfg Config) *cartdriver.Driver {
	return cartdriver.New(cartdriver.Config{
		Runtime: cfg.Runtime, Workers: m.Workers, Router: m.Router, RoundTrip: m.Liveness.Farthest,
		Backlogged: m.Router.Backlogged, MaxBytes: max(cfg.Host.MemoryBytes/cartsShare, leastCartBytes),
	})
}

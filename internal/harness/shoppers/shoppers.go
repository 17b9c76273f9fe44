// Package shoppers makes up the traffic of a shop that uses carts, for the simulator and for `larch chaos`.
//
// It only draws scripts. Whoever runs them sends the commands, and gives every attempt to check.Carts. A script does
// not depend on the answers: a command that comes at the wrong moment is refused, which is worth judging too.
//
// Most lines are on a few shared products, which run out. A visit also has products of its own, and reads them after
// each answer. Nothing else touches those, so the checker knows exactly what they must show.
package shoppers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

const (
	// LongestTTL bounds the ttl of any cart or hold.
	LongestTTL = 4 * time.Second
	// aisles is how many stretches of keys there are. Each has one shared product, and a share of all the rest.
	aisles = 8
)

// Visit is what one customer does. A round begins when the one before it has ended.
type Visit []Round

// Round is actions that run side by side.
type Round []Action

// Action is a command that is sent after a delay. It is repeated until it is answered, up to so many attempts.
type Action struct {
	Delay    time.Duration
	Key      string
	Command  command.Command
	Attempts int
}

// Shop draws visits. One goroutine at a time may use it.
type Shop struct {
	// KeepsToFormat10 leaves out the commands that the last release lacks.
	KeepsToFormat10 bool

	prefix   string
	random   *rand.Rand
	serial   int
	products []string // the shared ones come first
	audit    Round
	// Half of the visits keep to one aisle, so that their carts mostly lie within one range.
	keepsToAisle bool
	aisle        int
}

// New returns a shop whose keys all begin with a prefix, under which nothing may have been stored.
func New(prefix string, random *rand.Rand) *Shop {
	s := &Shop{prefix: prefix, random: random}
	for aisle := range aisles {
		s.products = append(s.products, fmt.Sprintf("%s%d/shared", prefix, aisle))
	}
	return s
}

// SplitKey draws a place at which a split would part carts from their lines, or lines from each other.
func (s *Shop) SplitKey() string {
	return fmt.Sprintf("%s%d/%s", s.prefix, s.random.IntN(aisles), pick(s, "", "", "cart5", "own", "shared"))
}

// Audit is the visit that closes a history, once the shop has been quiet for long enough. It reads the products first,
// since a command on a cart would remind the cluster of it. It then learns what became of each cart and each part sale,
// and reads the products again.
func (s *Shop) Audit() Visit { return Visit{reads(s.products), s.audit, reads(s.products)} }

// Visit draws the next.
func (s *Shop) Visit() Visit {
	s.keepsToAisle, s.aisle = s.random.IntN(2) == 0, s.random.IntN(aisles)*s.random.IntN(2)
	switch n := s.random.IntN(20); {
	case n < 4:
		return s.onShared(command.Command{Op: command.StockAdd, N: 5 + s.random.Int64N(10)})
	case n == 4:
		return s.onShared(command.Command{Op: command.StockAdd, N: -1 - s.random.Int64N(12), Force: true})
	case n == 5:
		return s.onShared(command.Command{Op: command.Reserve, N: 1 + s.random.Int64N(3), M: s.ttl()})
	case n < 9:
		return s.transfer()
	}
	return s.checkout()
}

func pick[T any](s *Shop, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *Shop) newName(kind string) string {
	s.serial++
	return fmt.Sprintf("%s%d/%s%d", s.prefix, s.inVisit(s.random.IntN(aisles)), kind, s.serial)
}

// inVisit returns an aisle that has been drawn, or the one to which the present visit keeps.
func (s *Shop) inVisit(aisle int) int {
	if s.keepsToAisle {
		return s.aisle
	}
	return aisle
}

func (s *Shop) ttl() int64 {
	return pick(s, 1, 100, 1000, LongestTTL.Milliseconds(), LongestTTL.Milliseconds())
}

// shared draws a shared product. The first is in many carts.
func (s *Shop) shared() string { return s.products[s.inVisit(s.random.IntN(aisles)*s.random.IntN(2))] }

func (s *Shop) action(key string, c command.Command) Action {
	longest := pick(s, time.Microsecond, time.Microsecond, 5*time.Millisecond, 50*time.Millisecond, time.Second/2)
	return Action{time.Duration(s.random.Int64N(int64(longest))), key, c, pick(s, 1, 3, 3)}
}

func reads(products []string) (round Round) {
	for _, key := range products {
		round = append(round, Action{Key: key, Command: command.Command{Op: command.StockGet}, Attempts: 1})
	}
	return round
}

// onShared is a delivery, a sale at a till, or a single hold.
func (s *Shop) onShared(c command.Command) Visit {
	key := s.shared()
	c.ID = s.newName("id")
	return Visit{{s.action(key, c)}, reads([]string{key})}
}

// stock returns two new products, and the round that delivers them.
func (s *Shop) stock() (own []string, deliveries Round) {
	for range 2 {
		key := s.newName("own")
		own, s.products = append(own, key), append(s.products, key)
		delivery := command.Command{Op: command.StockAdd, ID: "first", N: pick[int64](s, 3, 100, 100)}
		deliveries = append(deliveries, Action{Key: key, Command: delivery, Attempts: 3})
	}
	return own, deliveries
}

// newCart returns the name of a cart, and has the audit read that cart.
func (s *Shop) newCart() string {
	name := s.newName("cart")
	s.audit = append(s.audit, Action{Key: name, Command: command.Command{Op: command.CartGet}, Attempts: 1})
	return name
}

func encode(lines ...command.Line) string { return string(command.AppendLines(nil, lines...)) }

func (s *Shop) transfer() Visit {
	own, deliveries := s.stock()
	a, b := 1+s.random.Int64N(4), 1+s.random.Int64N(4)
	lines := encode(
		command.Line{Key: own[0], Quantity: -a}, command.Line{Key: s.shared(), Quantity: a},
		command.Line{Key: s.shared(), Quantity: -b}, command.Line{Key: own[1], Quantity: b},
	)
	name, adjust := s.newCart(), command.Command{Op: command.StockAdjust, Value: lines}
	twice := Round{s.action(name, adjust), s.action(name, adjust)}
	return Visit{deliveries[:pick(s, 1, 2)], twice[:pick(s, 1, 1, 2)], reads(own)}
}

// customer is a checkout that is being drawn.
type customer struct {
	*Shop
	cart    string
	own     []string
	basket  []string       // the products that the cart may have
	version int64          // the last that was used
	lines   []command.Line // of the last reserve, or what the last sourcing may have got
	sent    []command.Command
}

func (s *Shop) checkout() Visit {
	own, deliveries := s.stock()
	c := &customer{Shop: s, cart: s.newCart(), own: own, basket: append(slices.Clone(own), s.shared(), s.shared())}
	visit := append(Visit{deliveries}, c.rounds(c.change())...)
	for range s.random.IntN(4) {
		visit = append(visit, c.rounds(pick(s, c.change, c.change, c.sell, c.sell, c.extend, c.repeat)())...)
	}
	if abandons := s.random.IntN(4) == 0; !abandons {
		visit = append(visit, c.rounds(pick(s, c.commit, c.commit, c.release)())...)
	}
	return visit
}

// rounds sends a command, often beside a rival from a second browser tab, and then reads the customer's own products.
func (c *customer) rounds(first command.Command) Visit {
	c.sent = append(c.sent, first)
	round := Round{c.action(c.cart, first)}
	if c.random.IntN(3) == 0 {
		rival := c.action(c.cart, pick(c.Shop, c.release, c.commit, c.repeat, c.get)())
		rival.Delay += round[0].Delay
		round = append(round, rival)
	}
	return Visit{round, append(reads(c.own), c.listings()...)}
}

func (c *customer) reserve() command.Command {
	c.version, c.lines = c.version+1, nil
	for range pick(c.Shop, 1, 2, 3, 4) {
		c.lines = append(c.lines, command.Line{Key: pick(c.Shop, c.basket...), Quantity: 1 + c.random.Int64N(4)})
	}
	return command.Command{Op: command.CartReserve, N: c.version, M: c.ttl(), Value: encode(c.lines...)}
}

// some draws a part of the last reserve's lines.
func (c *customer) some() string {
	lines := slices.Clone(c.lines[c.random.IntN(len(c.lines)):])
	for i := range lines {
		lines[i].Quantity = 1 + c.random.Int64N(lines[i].Quantity)
	}
	return encode(lines...)
}

func (c *customer) sell() command.Command {
	c.version++
	sale := command.Command{Op: command.CartSell, N: c.version, Value: c.some()}
	c.audit = append(c.audit, Action{Key: c.cart, Command: sale, Attempts: 1})
	return sale
}

func (c *customer) commit() command.Command {
	version := max(c.version-pick[int64](c.Shop, 0, 0, 0, 1), 1) // the one before is in force if the last was refused
	return command.Command{Op: command.CartCommit, N: version, Value: pick(c.Shop, "", "", c.some())}
}

func (c *customer) extend() command.Command {
	return command.Command{Op: command.CartExtend, M: c.ttl()}
}

func (c *customer) release() command.Command { return command.Command{Op: command.CartRelease} }
func (c *customer) get() command.Command     { return command.Command{Op: command.CartGet} }
func (c *customer) repeat() command.Command  { return pick(c.Shop, c.sent...) }

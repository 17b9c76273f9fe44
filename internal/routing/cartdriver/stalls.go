package cartdriver

import (
	"slices"
	"sync/atomic"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// congestion is how many errands must wait for a range before it is taken to be down. New carts that need it are
// then refused, and new errands for it join the others untried.
const congestion = 64

// stalls are the errands that wait for ranges which do not answer. However many carts need such a range,
// they must not hold up any other cart, nor take more than a bounded share of memory.
//
// Only one errand of a stall is tried at a time, and when that is answered they all go again. A cart with an errand
// in a stall does not count towards the memory by which new carts and expiries are paced. It counts towards a share of
// its own, beyond which the driver forgets it. Its range is then an orphan of the stall, and is swept for unsettled
// records when the stall ends.
type stalls struct {
	driver *Driver
	all    []*stall
	bytes  int64 // of the carts that have an errand here
	// congestedSpans has those of the stalls that have reached congestion. Any goroutine may read it.
	congestedSpans atomic.Pointer[[]keyspace.Span]
}

// stall is the errands that wait for one range.
type stall struct {
	desc    *keyspace.Descriptor // nil if the router knows no range for them
	errands []errand
	orphans []*ledRange
	probing bool // one has been taken out to be tried
}

func (st *stall) congested() bool { return st.desc != nil && len(st.errands) >= congestion }

func (st *stall) adopt(led *ledRange) {
	if !slices.Contains(st.orphans, led) {
		st.orphans = append(slices.DeleteFunc(st.orphans, func(old *ledRange) bool { return old.resigned }), led)
	}
}

func sameKeys(a, b *keyspace.Descriptor) bool {
	if a == nil || b == nil {
		return a == b
	}
	return a.Span == b.Span
}

// of returns the stall of a range, which it begins if need be.
func (s *stalls) of(desc *keyspace.Descriptor) *stall {
	i := slices.IndexFunc(s.all, func(st *stall) bool { return sameKeys(st.desc, desc) })
	if i < 0 {
		i, s.all = len(s.all), append(s.all, &stall{desc: desc})
	}
	return s.all[i]
}

// congestedAt returns the congested stall that covers a key, or nil.
func (s *stalls) congestedAt(key string) *stall {
	for _, st := range s.all {
		if st.congested() && st.desc.Contains(key) {
			return st
		}
	}
	return nil
}

// park has a wanted errand wait in a stall. If it is an appointment's, then the range that does not answer is one
// that this node leads. Its other appointments are given up too, and a survey will find them again.
func (s *stalls) park(st *stall, e errand) {
	if e.cart == nil && st.congested() {
		e.appointment.led.stalled = true
		st.adopt(e.appointment.led)
		s.driver.cancel(e.appointment)
		return
	}
	if st.errands = append(st.errands, e); e.cart != nil {
		s.driver.account(e.cart, e.cart.bytes, e.cart.parked+1)
	}
}

// unpark notes that an errand has left its stall, and reports whether it is still wanted.
func (s *stalls) unpark(e errand) (wanted bool) {
	if wanted = e.wanted(); wanted && e.cart != nil {
		s.driver.account(e.cart, e.cart.bytes, e.cart.parked-1)
	}
	return wanted
}

// probe tries the oldest errand of each stall that has none out. It runs at each tick.
func (s *stalls) probe() {
	for _, st := range s.all {
		// A stall that has orphans will end with a sweep in any case, so it gains nothing by keeping more carts.
		if len(st.orphans) > 0 || s.bytes > s.driver.cfg.MaxBytes {
			s.shed(st)
		}
		for ; !st.probing && len(st.errands) > 0; st.errands = st.errands[1:] {
			if st.probing = s.unpark(st.errands[0]); st.probing {
				s.driver.sender.launch(st.errands[0], st)
			}
		}
	}
	s.review()
}

// shed forgets the carts of a stall that wait for nothing but stalls, and keeps enough for it to stay congested.
func (s *stalls) shed(st *stall) {
	kept := 0
	st.errands = slices.DeleteFunc(st.errands, func(e errand) bool {
		if c := e.cart; kept >= 2*congestion && e.wanted() && c.idle() {
			st.adopt(c.led)
			s.driver.drop(c)
		}
		if e.wanted() {
			kept++
		}
		return !e.wanted()
	})
}

// probed takes the outcome of a stall's probe, and the range to which the router would now send it.
func (s *stalls) probed(st *stall, answered bool, desc *keyspace.Descriptor) {
	if st.probing = false; !answered && sameKeys(st.desc, desc) {
		return
	}
	for _, e := range st.errands {
		if s.unpark(e) {
			s.driver.sender.add(e)
		}
	}
	st.errands = nil
	s.review()
}

// review forgets the stalls that have ended, and publishes which of the others are congested.
func (s *stalls) review() {
	var spans []keyspace.Span
	s.all = slices.DeleteFunc(s.all, func(st *stall) (ended bool) {
		if st.congested() {
			spans = append(spans, st.desc.Span)
		}
		if ended = len(st.errands) == 0 && !st.probing; ended {
			for _, led := range st.orphans {
				s.driver.sweep(led)
			}
		}
		return ended
	})
	s.congestedSpans.Store(&spans)
}

// block reports whether a command has a line in a range that is congested. Any goroutine may call it.
func (s *stalls) block(c *command.Command) bool {
	spans := s.congestedSpans.Load()
	if spans == nil || len(*spans) == 0 {
		return false
	}
	for _, key := range c.FirstKeys() {
		if slices.ContainsFunc(*spans, func(span keyspace.Span) bool { return span.Contains(key) }) {
			return true
		}
	}
	return false
}

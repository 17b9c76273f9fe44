package resp

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
)

const eightKeys = "STOCK.MGET a b c d e f g h"

// serveGlances has the test answer the glances. A read that is submitted as a call finds 1 on hand.
func serveGlances(t *testing.T) (*fake, testServer, <-chan router.Reads) {
	f, glances := &fake{stock: command.Result{N: 1}}, make(chan router.Reads, 8)
	s := serveUnopened(t, Config{})
	s.Open(Node{
		Router: oneRange{f}, Ticks: s.heard.Reading,
		Glance: func(reads router.Reads, _ command.Credential) { glances <- reads },
	})
	return f, s, glances
}

func TestWhatAGlanceLeavesIsReadByCalls(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		_, s, glances := serveGlances(t)
		c := s.dial(t)
		c.send(eightKeys)
		reads := <-glances
		for i := range reads.Len() {
			if key := reads.Key(i); key == "b" || key == "h" {
				reads.Take(i, &command.Result{N: int64(i + 10), Held: 2})
			}
		}
		reads.Finish()
		c.expect("[[1 0] [11 2] [1 0] [1 0] [1 0] [1 0] [1 0] [17 2]]")

		c.send(eightKeys)
		reads = <-glances
		reads.Take(3, &command.Result{Code: command.WrongType})
		reads.Finish()
		c.expect("-WRONGTYPE")
	})
}

func TestAGlanceKeepsItsPlaceInTheOrderOfEachKey(t *testing.T) {
	t.Parallel()
	allOnes := "[" + strings.Join(slices.Repeat([]string{"[1 0]"}, 8), " ") + "]"
	settle := func() { time.Sleep(100 * time.Millisecond) }
	inVirtualTime(t, func(t *testing.T) {
		f, s, glances := serveGlances(t)
		writes, c := f.hold((*command.Call).Writes), s.dial(t)
		c.send(eightKeys)
		reads := <-glances
		c.send("STOCK.ADD c 1 id")
		if settle(); len(writes) > 0 {
			t.Fatal("a write has overtaken the glance")
		}
		for i := range reads.Len() {
			reads.Take(i, &command.Result{N: 1})
		}
		reads.Finish()
		c.expect(allOnes)

		write := next(t, writes)
		c.send(eightKeys)
		if settle(); len(glances) > 0 {
			t.Fatal("a glance has overtaken a write")
		}
		write.Finish(command.Unknown)
		c.expect("-UNKNOWN", "-TRYAGAIN")

		c.send(eightKeys)
		if settle(); len(glances) > 0 {
			t.Fatal("a glance has overtaken a write whose outcome is unknown")
		}
		c.expect("-TRYAGAIN")
		f.finish(next(t, writes))
	})
}

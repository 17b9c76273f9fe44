package bell_test

import (
	"testing"

	"github.com/larchkv/larch/internal/sys/bell"
)

func TestNoRingIsLostOrHeardTwice(t *testing.T) {
	const turns = 20_000
	var there, back bell.Bell
	go func() {
		for range turns {
			back.Ring(there.Wait())
		}
	}()
	for turn := range turns {
		there.Ring(1 << (turn % 8))
		if news := back.Wait(); news != 1<<(turn%8) {
			t.Fatalf("turn %d brought %b", turn, news)
		}
	}
	back.Ring(1)
	back.Ring(4)
	if news := back.Wait(); news != 5 {
		t.Errorf("two rings brought %b", news)
	}
}

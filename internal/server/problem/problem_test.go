package problem

import (
	"testing"
	"time"
)

// Each character is one look: whether the problem is present, and whether it is then listed.
func TestAProblemIsListedOnceItLastsAndForAMomentAfter(t *testing.T) {
	for _, c := range []struct{ present, listed string }{
		{"x....x....x....", "..............."},
		{"xxxxx..........", "....xxxxxxxx..."},
		{"x.x.x..........", "....xxxxxxxx..."},
		{"xxxxx.....x....", "....xxxxxxxxxxx"},
	} {
		var count uint64
		var w Watch
		w.Add(Check{Lasting: time.Second, Present: Rising(func() uint64 { return count })})
		var got []byte
		for i, present := range c.present {
			if present == 'x' {
				count++
			}
			w.Look(time.Duration(i) * Period)
			w.Each(func(_ Check, listed bool) { got = append(got, map[bool]byte{true: 'x', false: '.'}[listed]) })
		}
		if string(got) != c.listed {
			t.Errorf("present %s: listed %s, want %s", c.present, got, c.listed)
		}
	}
}

package wire

import (
	"math"
	"testing"
)

type sample struct {
	u, f uint64
	i    int64
	ok   bool
	text string
}

func (s sample) encode() []byte {
	return Bytes(Bool(Int(Fixed(Uint(nil, s.u), s.f), s.i), s.ok), s.text)
}

func decode(r *Reader) sample { return sample{r.Uint(), r.Fixed(), r.Int(), r.Bool(), r.Text()} }

func TestWhatIsWrittenIsReadAndNoPartOfItIs(t *testing.T) {
	for _, s := range []sample{{}, {math.MaxUint64, 1, math.MinInt64, true, "\x00"}, {128, math.MaxUint64, math.MaxInt64, false, "text"}} {
		data := s.encode()
		if r := Read(data); decode(&r) != s || r.Err() != nil || r.More() {
			t.Errorf("%+v did not come back", s)
		}
		for n := range data {
			r := Read(data[:n])
			decode(&r)
			if r.Err() != ErrMalformed || r.More() {
				t.Errorf("%d bytes of %+v were accepted", n, s)
			}
		}
	}
}

func TestALengthBeyondTheInputIsRefused(t *testing.T) {
	for _, n := range []uint64{4, math.MaxInt64, math.MaxUint64} {
		if r := Read(append(Uint(nil, n), 1, 2, 3)); r.Len() != 0 || r.Err() == nil {
			t.Errorf("%d was accepted", n)
		}
	}
}

func TestAppendingToWhatWasReadLeavesTheInputAlone(t *testing.T) {
	r := Read(Bytes(Bytes(nil, "a"), "b"))
	if first := append(r.Bytes(), 9, 9); len(first) != 3 || r.Text() != "b" {
		t.Error("the input was overwritten")
	}
}

func TestAPartThatIsKeptHoldsLittleOfItsInput(t *testing.T) {
	const partBytes = 100
	for inputBytes, shared := range map[int]bool{partBytes + maxPinnedBytes: true, partBytes + maxPinnedBytes + 1: false} {
		input := make([]byte, inputBytes)
		if part := Keep(input[:partBytes], inputBytes); len(part) != partBytes || (&part[0] == &input[0]) != shared {
			t.Errorf("of %d bytes: sharing should be %v", inputBytes, shared)
		}
	}
}

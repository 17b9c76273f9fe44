package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/call"
)

// talk is one message of each kind.
type talk struct {
	Hello
	Welcome
	message []byte
}

var sample = talk{
	Hello{Token: "token"},
	Welcome{Status: command.Unavailable, Reason: "why", Cluster: 1 << 63, Node: 3},
	[]byte("message"),
}

func (t talk) write() []byte {
	return Append(t.Welcome.Append(t.Hello.Append(nil)), t.message)
}

// read also returns the size that the message had beforehand, for which a node claims memory.
func read(input []byte) (t talk, size int, _ error) {
	r, errs := NewReader(bytes.NewReader(input)), make([]error, 4)
	t.Hello, errs[0] = r.Hello()
	t.Welcome, errs[1] = r.Welcome()
	size, errs[2] = r.Size()
	t.message, errs[3] = r.Message()
	return t, size, errors.Join(errs...)
}

func TestMessagesComeBackAsWritten(t *testing.T) {
	if got, _, err := read(sample.write()); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestOnlyAnEndBetweenMessagesIsEOF(t *testing.T) {
	for input, want := range map[string]error{"": io.EOF, "\x01": io.ErrUnexpectedEOF, "\x01\x00\x00\x00": io.ErrUnexpectedEOF} {
		if _, err := NewReader(bytes.NewBufferString(input)).Message(); err != want {
			t.Errorf("%q: %v", input, err)
		}
	}
}

// halting has nothing to give at every other read.
type halting struct {
	io.Reader
	halted bool
}

func (h *halting) Read(b []byte) (int, error) {
	h.halted = !h.halted
	if h.halted {
		return 0, iotest.ErrTimeout
	}
	return h.Reader.Read(b[:1])
}

func TestAMessageGoesOnAfterATemporaryError(t *testing.T) {
	r := NewReader(&halting{Reader: bytes.NewBufferString("\x02\x00\x00\x00ab\x01\x00\x00\x00c")})
	got := ""
	for message, err := r.Message(); err != io.EOF; message, err = r.Message() {
		if err == nil {
			got += string(message) + ";"
		}
	}
	if got != "ab;c;" {
		t.Fatalf("got %q", got)
	}
}

func TestAStrangerCannotNameALargeSize(t *testing.T) {
	input := binary.LittleEndian.AppendUint32(nil, maxGreetingBytes+1)
	if _, err := NewReader(bytes.NewReader(input)).Hello(); err != errTooLarge {
		t.Fatal(err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(sample.write())
	f.Fuzz(func(t *testing.T, input []byte) {
		got, claimed, err := read(input)
		if claimed > call.MaxBytes || len(got.message) > claimed {
			t.Fatalf("%d bytes were read on a claim of %d", len(got.message), claimed)
		}
		if err != nil {
			return
		}
		if again, _, err := read(got.write()); err != nil || !reflect.DeepEqual(again, got) {
			t.Fatalf("%+v came back as %+v, %v", got, again, err)
		}
	})
}

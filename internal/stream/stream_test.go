package stream

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"testing"

	"github.com/larchkv/larch/internal/command"
	"github.com/larchkv/larch/internal/dateline"
)

// talk is one message of each kind.
type talk struct {
	Hello
	Welcome
	Requests
	Replies
}

var sample = talk{
	Hello{Token: "token"},
	Welcome{Status: command.Unavailable, Reason: "why", Cluster: 1 << 63, Node: 3},
	Requests{Line: dateline.Line{Sent: 1, Least: 2, Heard: 3, Deadline: 4}, Entries: []byte("requests")},
	Replies{Clock: 5, Period: 3, Entries: []byte("replies")},
}

func (t talk) write() []byte {
	var b bytes.Buffer
	w := NewWriter(&b)
	w.Hello(t.Hello)
	w.Welcome(t.Welcome)
	w.Requests(t.Requests)
	w.Replies(t.Replies)
	w.Flush()
	return b.Bytes()
}

func read(input []byte, claim func(int) error) (t talk, _ error) {
	r, errs := NewReader(bytes.NewReader(input)), make([]error, 4)
	t.Hello, errs[0] = r.Hello()
	t.Welcome, errs[1] = r.Welcome()
	t.Requests, errs[2] = r.Requests(claim)
	t.Replies, errs[3] = r.Replies()
	return t, errors.Join(errs...)
}

func TestMessagesComeBackAsWritten(t *testing.T) {
	if got, err := read(sample.write(), nil); err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestOnlyAnEndBetweenMessagesIsEOF(t *testing.T) {
	for input, want := range map[string]error{"": io.EOF, "\x01": io.ErrUnexpectedEOF, "\x01\x00\x00\x00": io.ErrUnexpectedEOF} {
		if _, err := NewReader(bytes.NewBufferString(input)).Requests(nil); err != want {
			t.Errorf("%q: %v", input, err)
		}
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
		claimed := 0
		got, err := read(input, func(bytes int) error { claimed = bytes; return nil })
		if claimed > maxRequestsBytes || len(got.Requests.Entries) > claimed {
			t.Fatalf("%d bytes were read on a claim of %d", len(got.Requests.Entries), claimed)
		}
		if err != nil {
			return
		}
		if again, err := read(got.write(), nil); err != nil || !reflect.DeepEqual(again, got) {
			t.Fatalf("%+v came back as %+v, %v", got, again, err)
		}
	})
}

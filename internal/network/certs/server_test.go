package certs

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

func TestHandshakesAreComputedAFewAtATime(t *testing.T) {
	authority, folder := t.TempDir(), t.TempDir()
	if err := errors.Join(NewAuthority(authority, time.Hour), IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour)); err != nil {
		t.Fatal(err)
	}
	ring, err := Open(folder, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	s := NewServer(1)
	begin := func(client func(net.Conn)) <-chan error {
		ours, theirs := net.Pipe()
		t.Cleanup(func() { ours.Close() })
		done := make(chan error, 1)
		go client(theirs)
		go func() { done <- s.Accept(ours, ring.API()).Handshake() }()
		return done
	}
	honest := func(c net.Conn) { io.Copy(io.Discard, tls.Client(c, &tls.Config{InsecureSkipVerify: true})) }

	for range cap(s.computing) {
		s.computing <- struct{}{}
	}
	waiting := begin(honest)
	for s.waiting.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	if err := <-begin(honest); !errors.Is(err, errBusy) {
		t.Errorf("one handshake too many ended with %v", err)
	}
	<-s.computing
	if err := <-waiting; err != nil {
		t.Fatal(err)
	}

	// The one place is not kept for a client that stops after a record.
	stopped := make(chan struct{})
	begin(func(c net.Conn) {
		c.Write([]byte{handshakeRecord, 3, 1, 0, 1, 1})
		c.Write([]byte{handshakeRecord})
		close(stopped)
	})
	<-stopped
	if err := <-begin(honest); err != nil {
		t.Fatal(err)
	}
}

func TestThereIsAPlaceToComputeForEveryFourProcessors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	if places := cap(NewServer(1).computing); places != 2 {
		t.Errorf("eight processors have %d", places)
	}
}

func TestARecordThatBringsNoDataIsSmall(t *testing.T) {
	for size, want := range map[int]error{512: io.EOF, 513: errEmptyRecords} {
		record := make([]byte, size)
		binary.BigEndian.PutUint16(record[3:], uint16(size-recordHeaderBytes))
		r := &records{in: bufio.NewReader(bytes.NewReader(record))}
		if _, err := io.ReadAll(r); cmp.Or(err, io.EOF) != want {
			t.Errorf("one of %d bytes ended with %v", size, err)
		}
	}
}

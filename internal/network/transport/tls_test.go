package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
)

func TestAPeersHandshakeIsBounded(t *testing.T) {
	n := New(Config{TLS: func() *tls.Config { return &tls.Config{} }})
	ours, theirs := net.Pipe()
	defer ours.Close()
	go func() {
		io.ReadFull(theirs, make([]byte, headerBytes))
		go io.Copy(io.Discard, theirs)
		tls.Client(theirs, &tls.Config{ServerName: "n", NextProtos: slices.Repeat([]string{strings.Repeat("p", 255)}, 64)}).Handshake()
	}()
	if _, _, err := n.welcome(ours, hello{format: format, secure: true}); !strings.Contains(fmt.Sprint(err), "16 KiB") {
		t.Errorf("it ended with %v", err)
	}
}

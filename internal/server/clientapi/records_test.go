package clientapi_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/network/certs"
	"github.com/larchkv/larch/internal/routing/stream"
	"github.com/larchkv/larch/internal/server/clientapi"
)

// forger is a client that has been welcomed over TLS, and makes its own records from then on.
type forger struct {
	socket net.Conn
	secret []byte
	aead   cipher.AEAD
	iv     []byte
	serial uint64
}

// newForger has begun a message of that size.
func newForger(t *testing.T, node *clientapi.Node, messageBytes uint32) *forger {
	authority, folder := t.TempDir(), t.TempDir()
	check(t, certs.NewAuthority(authority, time.Hour))
	check(t, certs.IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour))
	ring, err := certs.Open(folder, "127.0.0.1")
	check(t, err)
	socket, err := net.Dial("tcp", setup{node: node, tls: ring.API()}.listen(t))
	check(t, err)
	t.Cleanup(func() { socket.Close() })
	io.WriteString(socket, stream.Magic)
	var keys bytes.Buffer
	conn := tls.Client(socket, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &keys})
	in := stream.NewReader(conn)
	_, err = conn.Write(stream.Hello{Build: formats.ThisBuild}.Append(nil))
	check(t, err)
	_, err = in.Welcome()
	check(t, err)
	_, err = in.Message()
	check(t, err)
	if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine prefers another cipher")
	}
	secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keys.String())[1])
	check(t, err)
	f := &forger{socket: socket}
	f.use(secret)
	f.serial = 1 // the hello was the first
	_, err = socket.Write(f.data(nil, binary.LittleEndian.AppendUint32(nil, messageBytes)...))
	check(t, err)
	return f
}

// derive is RFC 8446's HKDF-Expand-Label.
func (f *forger) derive(label string, size byte) []byte {
	info := append(append([]byte{0, size, byte(6 + len(label))}, "tls13 "+label...), 0)
	key, _ := hkdf.Expand(sha256.New, f.secret, string(info), int(size))
	return key
}

func (f *forger) use(secret []byte) {
	f.secret, f.serial = secret, 0
	block, _ := aes.NewCipher(f.derive("key", 16))
	f.aead, _ = cipher.NewGCM(block)
	f.iv = f.derive("iv", 12)
}

// record appends one, whose content ends with its type.
func (f *forger) record(b, content []byte) []byte {
	header, nonce := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(content)+f.aead.Overhead())), slices.Clone(f.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^f.serial)
	f.serial++
	return f.aead.Seal(append(b, header...), nonce, content, header)
}

func (f *forger) data(b []byte, content ...byte) []byte { return f.record(b, append(content, 23)) }

// newKey appends a record that changes the key, and asks the node to answer with one of its own.
func (f *forger) newKey(b []byte) []byte {
	b = f.record(b, []byte{24, 0, 0, 1, 1, 22})
	f.use(f.derive("traffic upd", sha256.Size))
	return b
}

func TestAClientCannotPileUpAnswersFromTLS(t *testing.T) {
	const size = 60_000
	f := newForger(t, newNode(t, nil), size)
	f.socket.SetDeadline(time.Now().Add(time.Minute))
	f.socket.(*net.TCPConn).SetReadBuffer(64 << 10) // or the kernel would take them all
	for range size / 2 {
		var records []byte
		for range 15 { // crypto/tls allows only so many between data
			records = f.newKey(records)
		}
		_, err := f.socket.Write(f.data(records, 0))
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		} else if err != nil {
			return
		}
	}
	t.Error("the node keeps 12 MB of answers for a client that reads none")
}

// closesAfter sends records, and reports whether the node then hangs up. It takes all that the node answers.
func (f *forger) closesAfter(records []byte, patience time.Duration) bool {
	go f.socket.Write(records)
	f.socket.SetReadDeadline(time.Now().Add(patience))
	_, err := io.Copy(io.Discard, f.socket)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func TestAClientMayChangeItsKeysOnlyNowAndThen(t *testing.T) {
	f := newForger(t, newNode(t, nil), 60_000)
	changes := func(n int) (records []byte) {
		for range n {
			records = f.data(f.newKey(records), 0)
		}
		return records
	}
	if f.closesAfter(changes(16), 200*time.Millisecond) {
		t.Fatal("a few changes were too many")
	}
	if !f.closesAfter(changes(1), 20*time.Second) {
		t.Error("the node goes on changing its keys")
	}
}

func TestTLSGathersNoMessageAfterItsHandshake(t *testing.T) {
	f := newForger(t, newNode(t, nil), 60_000)
	certificate := append([]byte{11, 4, 0, 0}, make([]byte, 16_000)...) // the beginning of 256 KiB
	if !f.closesAfter(f.record(nil, append(certificate, 22)), 20*time.Second) {
		t.Error("the node waits for the rest")
	}
}

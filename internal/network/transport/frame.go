package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/peer"
)

// A frame is the length of its body, the body's CRC-32C, and the body. After
// the handshake a body is a run of messages, each a topic, a length and bytes.
const (
	headerBytes = 8
	// frameTargetBytes ends a frame. None of its messages is delivered before the last has arrived.
	frameTargetBytes = 128 << 10
	maxFrameBytes    = frameTargetBytes + 1 + binary.MaxVarintLen64 + peer.MaxMessageBytes
	// trustedBytes is how much a reader allocates on the word of a header alone.
	trustedBytes = 2 << 20
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("a frame is damaged")
)

// batch gathers messages into frames.
type batch struct {
	buf  []byte
	open int // where the last frame starts

	claimed int      // bytes of it in the link's account
	after   []func() // to be called once it has been written or dropped
}

func (b *batch) add(topic peer.Topic, message []byte) {
	if len(b.buf) == 0 || len(b.buf)-b.open >= frameTargetBytes {
		b.open = len(b.buf)
		b.buf = append(b.buf, make([]byte, headerBytes)...)
	}
	b.buf = wire.Bytes(append(b.buf, byte(topic)), message)
	binary.LittleEndian.PutUint32(b.buf[b.open:], uint32(len(b.buf)-b.open-headerBytes))
}

// seal fills in the checksums. It is apart from add so that it can run outside the senders' lock.
func (b *batch) seal() []byte {
	for rest := b.buf; len(rest) > 0; {
		end := headerBytes + int(binary.LittleEndian.Uint32(rest))
		binary.LittleEndian.PutUint32(rest[4:], crc32.Checksum(rest[headerBytes:end], castagnoli))
		rest = rest[end:]
	}
	return b.buf
}

func appendFrame(b, body []byte) []byte {
	b = binary.LittleEndian.AppendUint32(b, uint32(len(body)))
	b = binary.LittleEndian.AppendUint32(b, crc32.Checksum(body, castagnoli))
	return append(b, body...)
}

// frameReader reads no further than the end of the frame that it returns.
type frameReader struct {
	from   io.Reader
	limit  uint32
	header [headerBytes]byte
}

// next returns a body in a buffer of its own.
func (f *frameReader) next() ([]byte, error) {
	size, err := f.readHeader()
	if err != nil {
		return nil, err
	}
	return f.readBody(size, nil)
}

// readHeader returns the size of the next body.
func (f *frameReader) readHeader() (int, error) {
	if _, err := io.ReadFull(f.from, f.header[:]); err != nil {
		return 0, err
	}
	size := binary.LittleEndian.Uint32(f.header[:])
	if size > f.limit {
		return 0, fmt.Errorf("%w: it claims %d bytes", errBadFrame, size)
	}
	return int(size), nil
}

// readBody returns that body, in the buffer if it fits.
func (f *frameReader) readBody(size int, buffer []byte) ([]byte, error) {
	body, err := readExactly(f.from, size, buffer)
	if err == nil && crc32.Checksum(body, castagnoli) != binary.LittleEndian.Uint32(f.header[4:]) {
		return nil, fmt.Errorf("%w: its checksum is wrong", errBadFrame)
	}
	return body, err
}

func readExactly(r io.Reader, size int, buffer []byte) ([]byte, error) {
	if size > trustedBytes {
		var body bytes.Buffer
		_, err := io.CopyN(&body, r, int64(size))
		return body.Bytes(), err
	}
	body := slices.Grow(buffer[:0], size)[:size]
	_, err := io.ReadFull(r, body)
	return body, err
}

// unpack calls deliver for each message of a body.
func unpack(body []byte, deliver func(peer.Topic, []byte)) error {
	for r := wire.Read(body); r.More(); {
		topic, message := peer.Topic(r.Byte()), r.Bytes()
		if r.Err() != nil {
			return fmt.Errorf("%w: a message runs past its end", errBadFrame)
		}
		deliver(topic, message)
	}
	return nil
}

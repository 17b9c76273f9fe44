package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"strings"
	"sync"

	"github.com/larchkv/larch/internal/base/wire"
)

// A command beyond these limits is skipped and refused. To close its connection
// would make some libraries send again the commands that came before it.
const (
	maxArguments    = 1 << 14
	maxCommandBytes = 4 << 20
)

var errTooLarge = errSkipped(fmt.Sprintf("ERR a command may have at most %d arguments and %d bytes, and a value 1 MiB", maxArguments, maxCommandBytes))

// Beyond these limits a client is told so, and its connection is closed.
const (
	maxLength      = math.MaxInt32 - 2 // of an array or an argument; Redis stops at a quarter of that
	maxInlineBytes = 4 << 10
	// maxGreetingBytes takes the place of maxCommandBytes until a client has authenticated.
	maxGreetingBytes = 4 << 10
	maxHeaderBytes   = 16
)

// Input is read into buffers of chunkBytes, while they have room for minReadBytes. A larger argument gets one of its own.
const minReadBytes, chunkBytes = 512, 8 << 10

// argumentBytes is what an argument costs in memory besides its text.
const argumentBytes = 16

// protocolError is input after which the start of the next command cannot be found.
type protocolError string

func (e protocolError) Error() string { return "ERR Protocol error: " + string(e) }

// parser cuts a stream into commands. Arguments share memory with its buffers, and so last only until the next command
// is asked for; see own. Between pipelines it has no buffer, so thousands of connections read into the same few.
//
// It looks at each byte once however the stream is cut up, and allocates for
// a declared length only once that has been claimed. redcon's readers do neither.
type parser struct {
	buf []byte // what has been read and not parsed; its capacity is still free
	// borrowed is the chunkPool's buffer in which buf lies, or nil. One that fills up is left to the collector.
	borrowed *chunk

	// The command so far.
	args     []string
	missing  int  // arguments still to come
	sized    bool // the next one's header has been read
	size     int  // and said this, less what has been skipped
	bytes    int
	trusted  bool  // memory has been claimed for it
	skipping error // if not nil, none of it is kept, and this is its answer
}

// errSkipped is the answer to a command that was read to its end, and not kept.
type errSkipped string

func (e errSkipped) Error() string { return string(e) }

type chunk [chunkBytes]byte

var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

// rest gives up the buffer if all of it has been parsed, and next has since found no further command.
func (p *parser) rest() {
	if p.midCommand() || len(p.args) > 0 {
		return
	}
	if p.borrowed != nil {
		chunkPool.Put(p.borrowed)
	}
	p.buf, p.borrowed = nil, nil
}

// space returns where to read to next.
func (p *parser) space() []byte {
	if cap(p.buf) == 0 && !p.midCommand() {
		p.borrowed = chunkPool.Get().(*chunk)
		p.buf = p.borrowed[:0]
	}
	if cap(p.buf)-len(p.buf) < minReadBytes {
		size := max(chunkBytes, 2*len(p.buf))
		if whole := p.size + 2 + minReadBytes; p.sized && p.skipping == nil && whole > chunkBytes && (p.trusted || whole < size) {
			size = whole
		}
		p.buf, p.borrowed = append(make([]byte, 0, size), p.buf...), nil
	}
	return p.buf[len(p.buf):cap(p.buf)]
}

// filled takes n bytes that were read into space.
func (p *parser) filled(n int) { p.buf = p.buf[:len(p.buf)+n] }

// midCommand reports whether part of a command has come.
func (p *parser) midCommand() bool { return len(p.buf) > 0 || p.missing > 0 }

// announced returns what the command is known to cost so far, and the most that it can come to.
func (p *parser) announced() (bytes, most int) {
	if p.skipping != nil {
		return 0, 0
	}
	bytes = p.bytes + partBytes*len(p.args)
	unsized := p.missing
	if p.sized {
		bytes, unsized = bytes+p.size+partBytes, unsized-1
	}
	if unsized > 0 {
		return bytes, maxCommandBytes + partBytes*(len(p.args)+p.missing)
	}
	return bytes, bytes
}

// dropBuffer lets go of the buffer, between commands.
func (p *parser) dropBuffer() { *p = parser{buf: bytes.Clone(p.buf)} }

// next returns the next command, or none if it needs more input.
// Of its errors, only an errSkipped lets it go on.
func (p *parser) next(maxBytes int) ([]string, error) {
	for p.missing == 0 {
		clear(p.args)
		p.args, p.bytes = p.args[:0], 0
		if cap(p.args) > minReadBytes {
			p.args = nil
		}
		if len(p.buf) == 0 {
			return nil, nil
		}
		if p.buf[0] != '*' {
			if whole, err := p.inline(); !whole || len(p.args) > 0 {
				return p.args, err
			}
			continue
		}
		n, whole, err := p.header('*')
		if !whole {
			return nil, err
		}
		p.missing = n
		if n > maxArguments {
			if err := p.tooLarge(maxBytes); err != nil {
				return nil, err
			}
		}
	}
	for p.missing > 0 {
		if whole, err := p.argument(maxBytes); !whole {
			return nil, err
		}
	}
	if err := p.skipping; err != nil {
		p.skipping = nil
		return nil, err
	}
	return p.args, nil
}

func (p *parser) tooLarge(maxBytes int) error {
	if maxBytes == maxGreetingBytes {
		return protocolError("send AUTH before any large command")
	}
	p.skip(errTooLarge)
	return nil
}

// skip gives up on an unfinished command, and lets go of what has come of it.
func (p *parser) skip(answer errSkipped) {
	if p.sized {
		n := min(p.size, len(p.buf))
		p.buf, p.size = p.buf[n:], p.size-n
	}
	p.buf, p.borrowed, p.args, p.trusted, p.skipping = bytes.Clone(p.buf), nil, nil, false, answer
}

func (p *parser) argument(maxBytes int) (whole bool, err error) {
	if !p.sized {
		p.size, p.sized, err = p.header('$')
		if !p.sized {
			return false, err
		}
		if p.skipping == nil && p.size > maxBytes-p.bytes-argumentBytes*len(p.args) {
			if err := p.tooLarge(maxBytes); err != nil {
				return false, err
			}
		}
	}
	if p.skipping != nil {
		n := min(p.size, len(p.buf))
		p.buf, p.size = p.buf[n:], p.size-n
	}
	if len(p.buf) < p.size+2 {
		return false, nil
	}
	if p.buf[p.size] != '\r' || p.buf[p.size+1] != '\n' {
		return false, protocolError("an argument is longer than it was said to be")
	}
	if p.skipping == nil {
		p.args = append(p.args, wire.View(p.buf[:p.size]))
	}
	p.buf, p.bytes, p.sized = p.buf[p.size+2:], p.bytes+p.size, false
	p.missing--
	return true, nil
}

// header reads a line that holds a mark and a length.
func (p *parser) header(mark byte) (n int, whole bool, err error) {
	for i, b := range p.buf {
		switch {
		case i == 0:
			if b != mark {
				return 0, false, protocolError(fmt.Sprintf("expected %q, got %q", mark, b))
			}
		case b >= '0' && b <= '9' && i < maxHeaderBytes && n <= (maxLength-int(b-'0'))/10:
			n = 10*n + int(b-'0')
		case b == '\r' && i+1 == len(p.buf):
		case b == '\r' && i > 1 && p.buf[i+1] == '\n':
			p.buf = p.buf[i+2:]
			return n, true, nil
		default:
			return 0, false, protocolError("invalid length")
		}
	}
	return 0, false, nil
}

// inline reads a command as a person types it.
func (p *parser) inline() (whole bool, err error) {
	end := bytes.IndexByte(p.buf[:min(len(p.buf), maxInlineBytes)], '\n')
	switch {
	case p.buf[0] == '$':
		return false, protocolError("expected '*', got '$'")
	case end < 0 && len(p.buf) >= maxInlineBytes:
		return false, protocolError("the inline command is too long; send it as an array")
	case end < 0:
		return false, nil
	}
	for line := bytes.TrimLeft(p.buf[:end], blanks); len(line) > 0; line = bytes.TrimLeft(line, blanks) {
		word, rest, ok := cutWord(line)
		if !ok {
			return false, protocolError("unbalanced quotes in request")
		}
		p.args, line = append(p.args, wire.View(word)), rest
	}
	p.buf = p.buf[end+1:]
	return true, nil
}

// blanks part the words of an inline command.
const blanks = " \t\r"

// cutWord returns the word with which a line begins, and what follows it. Quotes must enclose a whole word.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	quote := line[0]
	if quote != '"' && quote != '\'' {
		word = line
		if end := bytes.IndexAny(line, blanks); end >= 0 {
			word = line[:end]
		}
		return word, line[len(word):], !bytes.ContainsAny(word, `"'`)
	}
	for rest = line[1:]; len(rest) > 0; {
		b, width := rest[0], 1
		if b == quote {
			return word, rest[1:], len(rest) == 1 || strings.IndexByte(blanks, rest[1]) >= 0
		}
		if b == '\\' && len(rest) > 1 {
			b, width = unescape(rest, quote)
		}
		word, rest = append(word, b), rest[width:]
	}
	return nil, nil, false
}

// unescape returns the byte that a backslash and what follows it stand for, as in Redis, and how many bytes that takes.
func unescape(text []byte, quote byte) (b byte, width int) {
	if quote == '\'' && text[1] != quote {
		return '\\', 1
	}
	var decoded [1]byte
	if text[1] == 'x' && len(text) >= 4 {
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if at := strings.IndexByte("nrtba", text[1]); at >= 0 {
		return "\n\r\t\b\a"[at], 2
	}
	return text[1], 2
}

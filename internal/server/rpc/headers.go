package rpc

import (
	"crypto/subtle"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/auth"
)

const (
	maxHeaderBytes = 16 << 10
	// headerTableBytes is HTTP/2's own.
	headerTableBytes = 4 << 10
	// keptFields is the longest list of headers that a connection uses again.
	keptFields = 32
)

// headerReader decodes the headers of one call after another.
type headerReader struct {
	decoder    *hpack.Decoder
	stream     uint32 // whose headers came last
	endsStream bool
	highest    uint32 // of the streams that the client has opened
	unfinished []byte // their frames so far, if they take several

	fields []hpack.HeaderField
	bytes  int // of the fields, as HTTP/2 counts them
}

func (h *headerReader) open() {
	h.decoder = hpack.NewDecoder(headerTableBytes, func(field hpack.HeaderField) {
		if h.bytes += int(field.Size()); h.bytes <= maxHeaderBytes {
			h.fields = append(h.fields, field)
		}
	})
	h.decoder.SetMaxStringLength(maxHeaderBytes)
}

// takeHeaders takes a part of a call's headers, and admits or refuses the call after the last.
func (c *conn) takeHeaders(block []byte, last bool) error {
	h := &c.in.headers
	if len(h.unfinished)+len(block) > 2*maxHeaderBytes {
		return http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if !last || h.unfinished != nil {
		h.unfinished = append(h.unfinished, block...)
		if !last {
			return nil
		}
		block, h.unfinished = h.unfinished, nil
	}
	if _, err := h.decoder.Write(block); err != nil || h.decoder.Close() != nil {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	if areTrailers := h.stream <= h.highest; areTrailers { // gRPC's requests have none
		c.resetStream(h.stream, http2.ErrCodeProtocol)
	} else if h.highest = h.stream; c.phase < finishing { // or the client knows that the call was not begun
		c.lastStream = h.stream
		c.begin(h)
	}
	clear(h.fields)
	if h.fields, h.bytes = h.fields[:0], 0; cap(h.fields) > keptFields {
		h.fields = nil
	}
	return nil
}

// get returns the first value of a header, or nothing.
func (h *headerReader) get(name string) string {
	for i := range h.fields {
		if h.fields[i].Name == name {
			return h.fields[i].Value
		}
	}
	return ""
}

func (h *headerReader) metadata() metadata.MD {
	md := metadata.MD{}
	for _, field := range h.fields {
		if !field.IsPseudo() && !strings.HasSuffix(field.Name, "-bin") {
			md[field.Name] = append(md[field.Name], field.Value)
		}
	}
	return md
}

// httpRefusal returns HTTP's status for a request that is no gRPC call, or nothing.
func (h *headerReader) httpRefusal() string {
	subtype, isGRPC := strings.CutPrefix(h.get("content-type"), contentType)
	switch {
	case !isGRPC || subtype != "" && subtype[0] != '+' && subtype[0] != ';':
		return "415"
	case h.get(":method") != "POST":
		return "405"
	}
	return ""
}

var notGRPC = status.New(codes.InvalidArgument, "this port takes only gRPC calls: POST, with the type "+contentType)

// begin admits the call whose headers have been decoded, or answers it.
func (c *conn) begin(h *headerReader) {
	if h.bytes > maxHeaderBytes {
		c.framer.WriteRSTStream(h.stream, http2.ErrCodeFrameSize)
		return
	}
	if refusal := h.httpRefusal(); refusal != "" {
		c.writeStatus(h.stream, refusal, notGRPC, h.endsStream)
		return
	}
	k, err := c.admit(h)
	switch {
	case c.phase >= closing:
	case err != nil:
		c.writeStatus(h.stream, httpOK, c.verdict(c.server.methods[h.get(":path")], c.in.cameBy, err), h.endsStream)
	default:
		if k.method.takesMany() {
			k.serve(nil)
		}
		if h.endsStream {
			k.endRequests(nil)
		}
	}
}

func (c *conn) admit(h *headerReader) (*Call, error) {
	name := h.get(":path")
	if err := c.judge(name, auth.BearerToken(h.get("authorization"))); err != nil {
		return nil, err
	}
	m := c.server.methods[name]
	if m == nil {
		return nil, status.Errorf(codes.Unimplemented, "unknown method %.200s", name)
	}
	if encoding := h.get("grpc-encoding"); encoding != "" && encoding != "identity" {
		return nil, status.Errorf(codes.Unimplemented, "requests cannot be compressed, by %.20q or otherwise", encoding)
	}
	if !c.Admit(m.rank, c.in.cameBy) {
		return nil, c.server.cfg.Overloaded
	}
	var deadline time.Time
	if text := h.get("grpc-timeout"); text != "" {
		timeout, ok := parseTimeout(text)
		if !ok {
			return nil, status.Errorf(codes.Internal, "malformed grpc-timeout %.20q", text)
		}
		if m.command != nil && c.waited() > max(timeout/2, leastOverdue) {
			return nil, c.server.cfg.Overloaded
		}
		deadline = time.Now().Add(timeout) // not the turn's beginning, or it could precede the client's own
	}
	bytes := callBytes
	if m.command == nil && h.bytes > SmallBytes {
		bytes += headerCopies * h.bytes
	}
	if c.counted >= maxCallsPerConnection || !c.claim(bytes, c.counted == 0) {
		return nil, c.server.cfg.NoMemory
	}
	k := c.newCall(h.stream, m, bytes)
	k.Session, k.Stamp, k.Deadline = c.caller.Known, c.in.stamp, deadline
	k.cameBy, k.began = c.in.cameBy, c.Now()
	c.listed.NoteCommands(k.began, 1, name[strings.LastIndexByte(name, '/')+1:], k.Session.Credential())
	if m.command == nil {
		k.metadata = h.metadata()
	}
	return k, nil
}

// A call's timeout runs from when its headers are read. A node that fell behind with reading would thus serve every
// call after its caller had given up. So a Command that may have waited for half its time, and for at least
// leastOverdue, is refused at its headers, which is cheap enough for the node to catch up.
const leastOverdue = 50 * time.Millisecond

// waited returns the longest for which what was last read can have been on this machine.
func (c *conn) waited() time.Duration {
	return min(c.Now().Sub(c.Socket.Arrived()), c.Now().Sub(c.greeted))
}

// headerCopies is how much more than HTTP/2's count of them many small headers take as metadata.
const headerCopies = 3

var errHungUp = status.Error(codes.Unavailable, "the connection has been closed")

// judge leaves who makes a call in c.caller, or says why they may not.
func (c *conn) judge(method, token string) error {
	cfg := &c.server.cfg
	if strings.HasPrefix(method, cfg.OperatorPrefix) && c.Socket.Gate.Frozen() { // its operator has long given up
		return c.hangUp()
	}
	if c.called = true; cfg.Guard == nil {
		return nil
	}
	if !sameToken(token, c.caller.Token) {
		c.caller.Token, c.caller.Known = token, auth.Session{}
	}
	session, err := cfg.Guard(method, &c.caller)
	c.turnedAway, c.unknown = err != nil, status.Code(err) == codes.Unauthenticated
	c.caller.Known = session // even if the call is refused, so that a revocation still ends the connection
	if err != nil {
		return err
	}
	c.in.unpaidFrames = 0
	// A spare place is only for an operator. One who has just a token can still be displaced from it, or a stolen
	// token could keep out the certificate that would revoke it.
	if c.spare != nil {
		if grant, err := session.Grant(); err != nil || grant.Require(auth.Admin) != nil {
			return c.hangUp()
		}
	}
	return nil
}

// sameToken takes as long wherever they differ, since behind a proxy the last call may have been somebody else's.
func sameToken(a, b string) bool {
	return subtle.ConstantTimeCompare(wire.ViewBytes(a), wire.ViewBytes(b)) == 1
}

func (c *conn) hangUp() error {
	c.closeCalls()
	c.HangUp()
	return errHungUp
}

// parseTimeout reads up to eight digits and a unit.
func parseTimeout(text string) (_ time.Duration, ok bool) {
	const longest = math.MaxInt64 / 4 // so that it can be added to any clock
	units := [...]time.Duration{time.Hour, time.Minute, time.Second, time.Millisecond, time.Microsecond, 1}
	digits := len(text) - 1
	n, err := strconv.ParseUint(text[:digits], 10, 32)
	i := strings.IndexByte("HMSmun", text[digits])
	if err != nil || digits > 8 || i < 0 {
		return 0, false
	}
	return min(time.Duration(n), longest/units[i]) * units[i], true
}

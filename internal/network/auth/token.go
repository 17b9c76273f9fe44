package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/wire"
	"github.com/larchkv/larch/internal/network/certs"
)

// RecordPrefix, followed by a token's name, names its record in the directory.
const RecordPrefix = "token/"

// A token reads larch.NAME.SECRET. The fixed start lets scanners find one that has leaked.
const tokenPrefix = "larch."

// LooksLikeToken reports whether a text begins as a token does, and so must not be quoted.
func LooksLikeToken(text string) bool { return strings.HasPrefix(text, tokenPrefix) }

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$`)

// Validate says why there can be no token of that name and grant, if there cannot.
func Validate(name string, g Grant) error {
	switch {
	case !validName.MatchString(name):
		return errors.New("a token's name must be 1 to 64 letters, digits, dashes or underscores, and start with a letter or digit")
	case !g.Role.ofToken():
		return errNoSuchRole
	case g.Role == Admin && g.Prefix != "":
		return errors.New("an admin token cannot have a prefix, since it could make itself a token without one")
	case len(g.Prefix) > command.MaxKeyBytes:
		return fmt.Errorf("a prefix may be at most %d bytes long", command.MaxKeyBytes)
	}
	return nil
}

// Issue makes a token, and the value of the record by which it will be known.
func Issue(name string, g Grant) (token, record string, err error) {
	if err := Validate(name, g); err != nil {
		return "", "", err
	}
	token = tokenPrefix + name + "." + rand.Text()
	hash := sha256.Sum256([]byte(token))
	return token, string(wire.Bytes(wire.Bytes([]byte{byte(g.Role)}, g.Prefix), hash[:])), nil
}

// Revoked returns what becomes of a record when its token is revoked. It loses its role and
// keeps its hash, so that a late copy of the request that made the token can be recognised.
func Revoked(record string) string {
	if record == "" {
		return ""
	}
	return "\x00" + record[1:]
}

// Describe returns what a record's token grants, and false if there is no such token.
func Describe(record string) (Grant, bool) {
	g, hash := readRecord(record)
	return g, hash != nil
}

func readRecord(record string) (g Grant, hash []byte) {
	r := wire.ReadString(record)
	g, hash = Grant{Role: Role(r.Byte()), Prefix: r.Text()}, r.Bytes()
	if r.Err() != nil || !g.Role.ofToken() || len(hash) != sha256.Size {
		return Grant{}, nil
	}
	return g, hash
}

// Gate checks tokens. A nil Gate is an open one: it lets everyone do everything.
type Gate struct {
	// Record returns a directory record, which is zero if there is none. It must be cheap.
	Record func(name string) command.Record
	// Sure, if not nil, reports whether the records are recent enough to go by. It must be cheap too.
	Sure func() bool
	// MayLag, if not nil, reports whether the directory is out of reach, and so may have tokens that Record lacks.
	MayLag func() bool
	// Vouch, if not nil, asks whether a second node goes by a token too. It does not block, and done must not.
	Vouch func(token command.Credential, done func(vouched bool))
}

// unsure must be asked before Record, so that a record from before catching up is never believed.
func (g *Gate) unsure() bool { return g.Sure != nil && !g.Sure() }

// Login judges a caller by its token or, if it gives none, by the certificate
// that it showed on its connection. state is nil without TLS.
func (g *Gate) Login(state *tls.ConnectionState, token string) (Session, error) {
	switch holder := certs.Holder(state); {
	case g == nil:
		return Session{grant: Grant{Role: Node}}, nil
	case token != "":
		return g.checkToken(token)
	case holder == certs.Node:
		return Session{grant: Grant{Role: Node}}, nil
	case holder == certs.Admin:
		return Session{grant: Grant{Role: Admin}}, nil
	}
	return Session{}, ErrNoToken
}

func (g *Gate) checkToken(token string) (Session, error) {
	name, _, _ := strings.Cut(strings.TrimPrefix(token, tokenPrefix), ".")
	if !validName.MatchString(name) {
		return Session{}, ErrBadToken
	}
	if g.unsure() {
		return Session{}, ErrUnsure
	}
	s := Session{gate: g, name: RecordPrefix + name}
	record := g.Record(s.name)
	s.record, s.epoch = record.Value, record.Epoch
	grant, want := readRecord(s.record)
	if got := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(got[:], want) != 1 {
		if isRevoked := strings.HasSuffix(s.record, string(got[:])); !isRevoked && g.mayBeNew(token) {
			return Session{}, ErrUnsure
		}
		return Session{}, ErrBadToken
	}
	s.grant = grant
	return s, nil
}

// BearerToken returns the token in an Authorization header. HTTP ignores the case of its scheme.
func BearerToken(header string) string {
	if scheme, token, found := strings.Cut(header, " "); found && strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return header
}

// mayBeNew reports whether a token that the node does not know may have been made since it last heard the directory.
func (g *Gate) mayBeNew(token string) bool {
	return strings.HasPrefix(token, tokenPrefix) && g.MayLag != nil && g.MayLag()
}

// Session is a caller's standing. The zero Session has none.
type Session struct {
	grant        Grant
	gate         *Gate // nil if the session does not rest on a token
	name, record string
	epoch        int64
}

// Credential is for each request that s lets in.
func (s Session) Credential() command.Credential {
	return command.Credential{Record: s.name, Epoch: s.epoch}
}

// Vouch precedes an answer that no request is made for. It calls done with nil once a second node has vouched for s, if that takes one.
func (s Session) Vouch(done func(error)) {
	if s.gate == nil || s.gate.Vouch == nil {
		done(nil)
		return
	}
	s.gate.Vouch(s.Credential(), func(vouched bool) {
		switch {
		case s.Revoked(): // only then, since a revocation takes this error to mean that the news has come here
			done(ErrBadToken)
		case !vouched:
			done(ErrUnsure)
		default:
			done(nil)
		}
	})
}

// AwaitVouch is Vouch for a caller that may block.
func (s Session) AwaitVouch(ctx context.Context) error {
	verdict := make(chan error, 1)
	s.Vouch(func(err error) { verdict <- err })
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ErrUnsure
	}
}

// Record returns the directory record on which s rests, or nothing if it rests on no token.
func (s Session) Record() (name, value string) { return s.name, s.record }

// Welcome reports whether the caller may keep its connection: its standing is good, or cannot be judged just now.
func (s Session) Welcome() bool { return s.grant.Role != 0 && !s.Revoked() }

// Revoked reports whether s rests on a token that is known to be gone.
func (s Session) Revoked() bool { return s.gate != nil && s.gate.Record(s.name).Value != s.record }

type sessionKey struct{}

// WithSession returns the context of a call that s makes.
func WithSession(ctx context.Context, s Session) context.Context {
	return context.WithValue(ctx, sessionKey{}, s)
}

// SessionOf returns who makes a call. It is nobody in a node without certificates.
func SessionOf(ctx context.Context) Session {
	s, _ := ctx.Value(sessionKey{}).(Session)
	return s
}

// Grant returns what the caller may do now. An API asks once for each batch of commands.
func (s Session) Grant() (Grant, error) {
	switch {
	case s.grant.Role == 0:
		return Grant{}, ErrNoToken
	case s.gate != nil && s.gate.unsure():
		return Grant{}, ErrUnsure
	case s.Revoked():
		return Grant{}, ErrBadToken
	}
	return s.grant, nil
}

// Span returns the keys that the session's token covers, whether or not that is still good.
func (s Session) Span() keyspace.Span { return s.grant.Span() }

// Package auth decides who a caller is and what it may do. All three APIs ask
// it, so a token means the same at each.
//
// A token is a name and 130 random bits. The directory keeps only its SHA-256,
// which needs no salt or stretching at that strength. No error or log line ever
// holds a token. A Session checks its record again whenever it is used, so a
// revocation reaches open connections as soon as the node's cache has it.
package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// Role is how much a caller may do. The numbers are part of the disk format.
type Role uint8

// The roles. Each includes those before it.
const (
	Read     Role = 1 // read keys and carts
	Checkout Role = 5 // and make, extend and end holds and carts
	Write    Role = 2 // and change keys in any way
	Admin    Role = 3 // and inspect and operate the cluster, tokens included
	Node     Role = 4 // and bootstrap or join it; only a node's certificate confers this
)

var (
	rolesAscending = []Role{Read, Checkout, Write, Admin, Node}
	roleNames      = [...]string{"none", Read: "read", Checkout: "checkout", Write: "write", Admin: "admin", Node: "node"}
	errNoSuchRole  = errors.New("the role must be read, checkout, write or admin")
)

// String names r.
func (r Role) String() string { return roleNames[r] }

func (r Role) includes(other Role) bool {
	return slices.Index(rolesAscending, r) >= slices.Index(rolesAscending, other)
}

// ofToken reports whether a token can have the role.
func (r Role) ofToken() bool { return r.includes(Read) && Admin.includes(r) }

// ParseRole returns the role of that name, if a token can have it.
func ParseRole(name string) (Role, error) {
	for _, r := range rolesAscending {
		if name == r.String() && r.ofToken() {
			return r, nil
		}
	}
	return 0, fmt.Errorf("%w, not %q", errNoSuchRole, name)
}

// roleFor returns the least role that may send op.
func roleFor(op command.Op) Role {
	switch {
	case op.System():
		return Node
	case !op.Writes():
		return Read
	case op == command.Reserve, op.OnHold(), op.Cart() && op != command.StockAdjust:
		return Checkout
	}
	return Write
}

// Errors that say why a caller is not known.
var (
	ErrNoToken  = errors.New("this cluster needs a token; an admin makes one with `larch token create`")
	ErrBadToken = errors.New("the token is wrong or has been revoked")
)

// ErrUnsure is no verdict on a token: the caller should try again, here or at another node.
var ErrUnsure = errors.New("this node cannot judge the token until it has heard from the cluster's directory, " +
	"which it never does once it is removed")

// StatusOf returns the answer to a caller that could not log in, or has lost its standing.
func StatusOf(err error) command.Status {
	if errors.Is(err, ErrUnsure) {
		return command.Unavailable
	}
	return command.Unauthenticated
}

// Trust is how long a node that hears from no other goes by the tokens that it knows.
const Trust = 5 * time.Second

// TrustMargin is how much longer a revocation waits for such a node, whose clock may be slower.
const TrustMargin = Trust / 5

// Grant is what a caller may do.
type Grant struct {
	Role   Role
	Prefix string // every key that it touches must start with this
}

// Require says why g falls short of a role, if it does.
func (g Grant) Require(role Role) error {
	switch {
	case g.Role.includes(role):
		return nil
	case role == Node:
		return errors.New("only a node's certificate allows this: give a node's folder as --certs")
	}
	return fmt.Errorf("this needs the %s role, and the caller has the %s role", role, g.Role)
}

// Permit says why g does not allow a command on key, if it does not. A scan
// must lie wholly within the prefix: a refusal is plainer than a shortened answer.
// A command that acts on carts or shows their names is also marked with the prefix; see confineCart.
func (g Grant) Permit(key string, c *command.Command) error {
	if c.Op.Internal() { // nodes send these over their own connections, which do not come here
		return errors.New("only the cluster's nodes may send this command")
	}
	if err := g.Require(roleFor(c.Op)); err != nil || g.Prefix == "" {
		return err
	}
	if c.Op.Cart() {
		return g.confineCart(key, c)
	}
	checksOneKey := c.Op == command.LoadCheck && c.End == key
	if g.ownsImportRecord(key) && (c.Op == command.Get || c.Op == command.Set || c.Op == command.Del || checksOneKey) {
		return nil
	}
	if key == keyspace.ImportsSettledKey && c.Op == command.Get {
		return nil
	}
	// The keys of a load lie between its first and its last.
	if !strings.HasPrefix(key, g.Prefix) || c.Op.HasRows() && !strings.HasPrefix(c.End, g.Prefix) {
		return fmt.Errorf("the token allows only keys that start with %q", g.Prefix)
	}
	if c.Op == command.StockLoad && c.N == command.FirstLoad { // it would cut short the history of its neighbours' keys
		return errors.New("a token with a prefix cannot make a cluster's first load")
	}
	if c.Op.ShowsCarts() {
		c.Expect = g.Prefix
	}
	if c.Op.Spans() {
		if limit := prefixEnd(g.Prefix); limit != "" && (c.End == "" || c.End > limit) {
			return fmt.Errorf("the token allows only keys that start with %q: end the range at %q or before", g.Prefix, limit)
		}
	}
	return nil
}

// confineCart checks that g's prefix covers a cart's name and the lines that c names. The cart may have other lines,
// from a caller with a wider grant. Only its range knows those, so c takes the prefix there to be checked.
func (g Grant) confineCart(name string, c *command.Command) error {
	if !strings.HasPrefix(name, g.Prefix) {
		return fmt.Errorf("the token allows only carts and adjustments whose names start with %q", g.Prefix)
	}
	for line, key := range c.NamedKeys() {
		if !strings.HasPrefix(key, g.Prefix) {
			return fmt.Errorf("the token allows only keys that start with %q, unlike that of line %d", g.Prefix, line)
		}
	}
	c.Expect = g.Prefix
	return nil
}

// ownsImportRecord reports whether key records the import of a file that lies wholly within g's prefix.
func (g Grant) ownsImportRecord(key string) bool {
	name, isRecord := strings.CutPrefix(key, keyspace.ImportPrefix)
	if !isRecord {
		return false
	}
	_, shared, _ := strings.Cut(name, "/")
	return strings.HasPrefix(shared, g.Prefix)
}

// PermitRequest is Permit for every command of q.
func (g Grant) PermitRequest(q *command.Request) error {
	for i := range q.Commands {
		if err := g.Permit(q.Key, &q.Commands[i]); err != nil {
			return err
		}
	}
	return nil
}

// Span returns the keys that start with g's prefix.
func (g Grant) Span() keyspace.Span { return keyspace.Span{Start: g.Prefix, End: prefixEnd(g.Prefix)} }

// prefixEnd returns the first key after all those that start with prefix, or "" if there is none.
func prefixEnd(prefix string) string {
	end := []byte(prefix)
	for i := len(end) - 1; i >= 0; i-- {
		end[i]++
		if end[i] != 0 {
			return string(end[:i+1])
		}
	}
	return ""
}

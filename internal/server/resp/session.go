package resp

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/callers"
)

const (
	// redisVersion is what clients are told, since they choose their handshake by it.
	redisVersion = "7.0.0"
	maxNameBytes = 256
)

// session is what a client has told us about itself.
type session struct {
	id    int64
	label callers.Label
	resp3 bool
	// sentAt is the tick at which the client says that it first sent the writes which follow, or zero.
	sentAt ticks.Tick

	login  *auth.Session // is replaced, and never changed
	grant  auth.Grant    // login's, as of this turn
	denied error         // or why it has none

	inMulti  bool
	quitting bool
}

// nobody is the login of a client that has yet to authenticate.
var nobody = new(auth.Session)

// denial answers a command whose connection has no grant.
func denial(err error) string {
	if err == auth.ErrNoToken {
		return "NOAUTH " + err.Error() + "; send it with AUTH"
	}
	return (&part{status: auth.StatusOf(err), reason: err.Error()}).failure()
}

// refuseHandshake notes that the client is kept out, and words a refusal for it. Bun's client
// takes any for a wrong password, and never connects again, unless it is TRYAGAIN and a space.
func (c *conn) refuseHandshake(refusal string) string {
	reason, passing := strings.CutPrefix(refusal, tryAgain)
	if !passing {
		return refusal
	}
	c.Socket.Gate.NoteKeptOut()
	return "TRYAGAIN " + reason
}

// ok is shared by all replies, and never changed.
var ok = redcon.AppendOK(nil)

func (c *conn) hello(args []string) ([]byte, error) {
	resp3, name := c.resp3, c.label.Name
	if len(args) > 0 {
		if args[0] != "2" && args[0] != "3" {
			return nil, errors.New("NOPROTO unsupported protocol version; use 2 or 3")
		}
		resp3, args = args[0] == "3", args[1:]
	}
	for len(args) > 0 {
		switch {
		case len(args) >= 3 && strings.EqualFold(args[0], "AUTH"):
			if _, err := c.auth(args[1:3]); err != nil {
				return nil, err
			}
			args = args[3:]
		case len(args) >= 2 && strings.EqualFold(args[0], "SETNAME"):
			name, args = args[1], args[2:]
		default:
			return nil, errSyntax
		}
	}
	if c.denied == auth.ErrUnsure {
		return nil, errors.New(denial(c.denied))
	} else if c.denied != nil {
		return nil, fmt.Errorf("NOAUTH %w; send it with HELLO 3 AUTH default TOKEN", c.denied)
	}
	c.resp3 = resp3
	c.setLabel(&c.label.Name, name)
	return c.describe(), nil
}

func (c *conn) describe() []byte {
	protocol := int64(2)
	if c.resp3 {
		protocol = 3
	}
	b := appendMap(nil, 7, c.resp3)
	b = appendTexts(b, "server", "larch", "version", redisVersion)
	b = redcon.AppendInt(appendTexts(b, "proto"), protocol)
	b = redcon.AppendInt(appendTexts(b, "id"), c.id)
	b = appendTexts(b, "mode", "standalone", "role", "master", "modules")
	return redcon.AppendArray(b, 0)
}

func appendTexts(b []byte, texts ...string) []byte {
	for _, text := range texts {
		b = redcon.AppendBulkString(b, text)
	}
	return b
}

func triesToAuthenticate(verb string, args []string) bool {
	isAuth := func(word string) bool { return strings.EqualFold(word, "AUTH") }
	if strings.EqualFold(verb, "HELLO") {
		for i, word := range args {
			if isAuth(word) && (i == 0 || !strings.EqualFold(args[i-1], "SETNAME")) {
				return true
			}
		}
	}
	return isAuth(verb)
}

// auth ignores the user's name: a token says whose it is. A caller that gives a token is judged by it alone, so one
// that is refused takes away what a certificate or an earlier token allowed. Many clients go on whatever the answer.
func (c *conn) auth(args []string) ([]byte, error) {
	login, err := c.server.cfg.Gate.Login(nil, args[len(args)-1])
	if err != nil {
		c.login, c.grant, c.denied = nobody, auth.Grant{}, err
	}
	if err == auth.ErrUnsure {
		c.quitting = true // a library sends its token once for each connection, and may go on whatever the answer
		return nil, errors.New(c.refuseHandshake(denial(err)))
	}
	if err != nil {
		return nil, fmt.Errorf("NOAUTH %w", err)
	}
	c.login = &login
	c.grant, c.denied = login.Grant()
	c.awaitVouch()
	c.vouchingLogin = true
	return ok, nil
}

// awaitVouch holds back the reply to the present command until a second node has vouched for the connection's token.
func (c *conn) awaitVouch() {
	verdict := make(chan error, 1)
	c.vouching = verdict
	c.login.Vouch(func(err error) {
		verdict <- err
		c.Wake()
	})
}

// vouched reports whether the command that called awaitVouch may be answered. If no second node would vouch for the
// token, the command is refused, and a login ends its connection.
func (c *conn) vouched() bool {
	select {
	case err := <-c.vouching:
		if err != nil && c.vouchingLogin {
			c.login, c.denied, c.quitting = nobody, err, true
			c.next.refuse(c.refuseHandshake(denial(err)))
		} else if err != nil {
			c.next.refuse(denial(err))
		}
		c.vouching, c.vouchingLogin, c.isInputVouched = nil, false, err == nil
		return true
	default:
		return false
	}
}

// setLabel sets a field of the connection's label.
func (c *conn) setLabel(field *string, text string) {
	*field = strings.Clone(text[:min(len(text), maxNameBytes)])
	c.listed.SetLabel(c.label)
}

func (c *conn) quit([]string) ([]byte, error) {
	c.quitting = true
	return ok, nil
}

func (c *conn) ping(args []string) ([]byte, error) {
	if len(args) == 0 {
		return redcon.AppendString(nil, "PONG"), nil
	}
	return appendTexts(nil, args[0]), nil
}

func containsFold(words []string, choices ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool {
		return slices.ContainsFunc(choices, func(choice string) bool { return strings.EqualFold(word, choice) })
	})
}

func (c *conn) selectDatabase(args []string) ([]byte, error) {
	if args[0] != "0" {
		return nil, errors.New("ERR DB index is out of range; Larch has only database 0")
	}
	return ok, nil
}

const clientUsage = "ID | LIST | GETNAME | SETNAME name | SETINFO name value | SENTAT tick"

func (c *conn) client(args []string) ([]byte, error) {
	switch sub := strings.ToUpper(args[0]); {
	case sub == "ID":
		return redcon.AppendInt(nil, c.id), nil
	case sub == "GETNAME" && c.label.Name == "":
		return appendNull(nil, c.resp3), nil
	case sub == "GETNAME":
		return appendTexts(nil, c.label.Name), nil
	case sub == "SETNAME" && len(args) == 2:
		c.setLabel(&c.label.Name, args[1])
		return ok, nil
	case sub == "SETINFO" && len(args) == 3 && strings.EqualFold(args[1], "LIB-NAME"):
		c.setLabel(&c.label.Library, args[2])
		return ok, nil
	case sub == "SETINFO" && len(args) == 3 && strings.EqualFold(args[1], "LIB-VER"):
		c.setLabel(&c.label.LibraryVersion, args[2])
		return ok, nil
	case sub == "SENTAT" && len(args) == 2:
		return c.setSentAt(args[1])
	case sub == "LIST":
		return c.listClients(args[1:])
	case sub == "SETINFO", sub == "NO-EVICT", sub == "NO-TOUCH", sub == "TRACKING" && containsFold(args, "OFF"):
		return ok, nil
	case sub == "TRACKING":
		return nil, errors.New("ERR Larch sends no invalidations, so a client's cache would go stale; turn client-side caching off")
	}
	return nil, errSyntax
}

// settings are those that tools ask for before they start.
var settings = [...][2]string{{"save", ""}, {"appendonly", "yes"}, {"databases", "1"}}

func (c *conn) config(args []string) ([]byte, error) {
	if !strings.EqualFold(args[0], "GET") {
		return nil, errSyntax
	}
	var found []string
	for _, s := range settings {
		if slices.ContainsFunc(args[1:], func(pattern string) bool { return globMatches(pattern, s[0]) }) {
			found = append(found, s[:]...)
		}
	}
	return appendTexts(appendMap(nil, len(found)/2, c.resp3), found...), nil
}

// maxPatternBytes bounds the work of matching. No pattern needs more for names as short as those of the settings.
const maxPatternBytes = 256

// globMatches reports whether a pattern with *, ? and [...] matches a lower-case name, in any case. A malformed pattern
// matches nothing.
func globMatches(pattern, name string) bool {
	if len(pattern) > maxPatternBytes {
		return false
	}
	matches, _ := path.Match(strings.ToLower(pattern), name)
	return matches
}

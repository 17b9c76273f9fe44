package auth

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
)

func TestTokenLife(t *testing.T) {
	records := map[string]string{}
	gate, want := &Gate{Record: func(name string) command.Record { return command.Record{Value: records[name]} }}, Grant{Role: Write, Prefix: "s1/"}
	token, record, err := Issue("till", want)
	if secret := token[strings.LastIndex(token, ".")+1:]; err != nil || strings.Contains(record, secret) {
		t.Fatalf("the record holds the secret, or: %v", err)
	}
	records["token/till"] = record
	session, _ := gate.Login(nil, token)
	if got, err := session.Grant(); got != want || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, bad := range []string{"", "till", "larch.till.", "larch..", token + "x", token[1:], record, strings.Replace(token, "till", "other", 1)} {
		s, err := gate.Login(nil, bad)
		if _, denied := s.Grant(); err == nil || denied == nil {
			t.Errorf("%q was let in", bad)
		}
	}

	_, reissued, _ := Issue("till", want)
	for _, record := range []string{"", reissued} {
		records["token/till"] = record
		_, login := gate.Login(nil, token)
		if _, open := session.Grant(); login != ErrBadToken || open != ErrBadToken {
			t.Errorf("after revocation, a login gives %v and an open session %v", login, open)
		}
	}
}

func TestIssueRefuses(t *testing.T) {
	for name, g := range map[string]Grant{"": {Role: Read}, "a.b": {Role: Read}, "node": {Role: Node}, "none": {}, "narrow": {Admin, "p"}} {
		if _, _, err := Issue(name, g); err == nil {
			t.Errorf("issued %q with %+v", name, g)
		}
	}
}

func TestPermit(t *testing.T) {
	for _, c := range []struct {
		Grant
		op       command.Op
		key, end string
		want     bool
	}{
		{Grant{}, command.Get, "a", "", false},
		{Grant{Read, ""}, command.Scan, "", "", true},
		{Grant{Read, ""}, command.Release, "a", "", false},
		{Grant{Write, ""}, command.Del, "a", "", true},
		{Grant{Admin, ""}, command.Lookup, "token/a", "", false},
		{Grant{Admin, ""}, command.Publish, "token/a", "", false},
		{Grant{Write, "ab"}, command.Set, "ab", "", true},
		{Grant{Write, "ab"}, command.Holds, "a", "", false},
		{Grant{Write, "ab"}, command.StockLoad, "ab", "abz", true},
		{Grant{Write, "ab"}, command.StockLoad, "ab", "ac", false},
		{Grant{Write, "ab"}, command.StockLoad, "a", "abz", false},
		{Grant{Read, "ab"}, command.StockLoad, "ab", "abz", false},
		{Grant{Write, "ab"}, command.Set, "~larch/import/0f/abc", "", true},
		{Grant{Read, "ab"}, command.Set, "~larch/import/0f/abc", "", false},
		{Grant{Write, "ab"}, command.Get, "~larch/import/0f/a", "", false},
		{Grant{Write, "ab"}, command.Del, "~larch/import/0f/cd/ab", "", false},
		{Grant{Write, "ab"}, command.Set, "0f/ab", "", false},
		{Grant{Write, "ab"}, command.Scan, "~larch/import/0f/ab", "", false},
		{Grant{Write, "ab"}, command.StockLoad, "~larch/import/0f/ab", "~larch/import/ff/ab", false},
		{Grant{Read, "ab"}, command.Scan, "abc", "ac", true},
		{Grant{Read, "ab"}, command.Scan, "ab", "ac\x00", false},
		{Grant{Read, "ab"}, command.Scan, "ab", "", false},
		{Grant{Read, "ab"}, command.Scan, "", "ac", false},
		{Grant{Read, "a\xff"}, command.Scan, "a\xff", "b", true},
		{Grant{Read, "a\xff"}, command.Scan, "a\xff", "b\x00", false},
		{Grant{Read, "\xff"}, command.Scan, "\xff", "", true},
	} {
		if err := c.Permit(c.key, &command.Command{Op: c.op, End: c.end}); (err == nil) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestACheckoutCanChangeNoCountButBySelling(t *testing.T) {
	allowed := []command.Op{
		command.Reserve, command.Extend, command.Commit, command.Release,
		command.CartReserve, command.CartExtend, command.CartCommit, command.CartSell, command.CartRelease,
		command.CartAbandon, command.CartSource,
	}
	checkout := Grant{Role: Checkout}
	for op := range command.Op(255) {
		want := !op.Writes() && !op.System() && !op.Internal() || slices.Contains(allowed, op)
		if err := checkout.Permit("k", &command.Command{Op: op}); (err == nil) != want {
			t.Errorf("operation %d: %v", op, err)
		}
	}
	for _, role := range []Role{Write, Admin, Node} {
		if checkout.Require(role) == nil {
			t.Errorf("a checkout has the %v role", role)
		}
	}
}

// No record and no text, however damaged, may amount to a login.
func FuzzLogin(f *testing.F) {
	token, record, _ := Issue("a", Grant{Role: Admin})
	f.Add(token[:len(token)-13], record)
	f.Add("larch.a.", "")
	f.Fuzz(func(t *testing.T, token, record string) {
		gate := &Gate{Record: func(string) command.Record { return command.Record{Value: record} }}
		if _, err := gate.Login(nil, token); err == nil {
			t.Errorf("%q was let in by %q", token, record)
		}
	})
}

func TestTheBearerSchemeIsReadInAnyCase(t *testing.T) {
	for _, header := range []string{"Bearer larch.x", "bearer larch.x", "larch.x"} {
		if token := BearerToken(header); token != "larch.x" {
			t.Errorf("%q has the token %q", header, token)
		}
	}
}

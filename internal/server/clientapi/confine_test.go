package clientapi_test

import (
	"crypto/tls"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/clientapi"
)

func TestARedirectShowsNoBoundOutsideTheTokensPrefix(t *testing.T) {
	node := newNode(t, func(c *command.Call) { c.Finish(command.Redirect) })
	d := keyspace.Initial(keyspace.FirstRange, []keyspace.Member{{Node: 2}})
	d.Start, d.End = "s16/secret", "z/secret"
	node.Router.Learn(d)
	narrow := func(*tls.ConnectionState, string) (clientapi.Standing, keyspace.Span, error) {
		return nil, auth.Grant{Prefix: "s17/"}.Span(), nil
	}
	s := openStream(t, setup{node: node, login: narrow}.listen(t), "token")
	want := map[*command.Call]keyspace.Span{
		s.ask("s17/cup", command.Command{Op: command.Get}): {Start: "s17/", End: "s170"},
		s.ask("x", command.Command{Op: command.Get}):       {Start: "x", End: "x\x00"},
	}
	s.send()
	check(t, s.conn.CloseWrite())
	s.finish()
	for c, span := range want {
		if c.Range == nil || c.Range.Span != span {
			t.Errorf("%q is redirected to %+v", c.Key, c.Range)
		}
	}
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func init() {
	register(operating, "token", "Make, list and revoke the tokens that clients present.", &tokenCmd{})
}

type tokenCmd struct {
	Create tokenCreateCmd `cmd:"" help:"Make a token and print it. It cannot be shown again."`
	List   tokenListCmd   `cmd:"" help:"List the tokens' names, roles and prefixes."`
	Revoke tokenRevokeCmd `cmd:"" help:"End a token, on open connections too."`
}

type tokenCreateCmd struct {
	clusterFlags
	Name   string `arg:"" help:"A name for it, such as that of the application."`
	Role   string `help:"What it allows: read, checkout, write or admin." required:"" placeholder:"ROLE"`
	Prefix string `help:"Allow only the keys that start with this."`
}

func (c *tokenCreateCmd) Run(ctx context.Context) error {
	role, err := auth.ParseRole(c.Role)
	if err != nil {
		return err
	}
	if strings.Contains(c.Prefix, "*") {
		fmt.Fprintln(os.Stderr, "A token's prefix has no wildcards, unlike a rule's: "+
			"this one allows only keys with that star in them.")
	}
	cluster := c.admin()
	defer cluster.Close()
	token, behind, err := cluster.CreateToken(ctx, c.Name, auth.Grant{Role: role, Prefix: c.Prefix})
	if err != nil {
		return err
	}
	if c.Certs.config == nil {
		fmt.Fprintln(os.Stderr, "This cluster runs without --certs, so it lets everyone in, token or not.")
	}
	warnBehind(behind, "may refuse the token until back in touch with the cluster")
	return c.print(fields{"name": c.Name, "role": c.Role, "prefix": c.Prefix, "token": token}, func() { fmt.Fprintln(stdout, token) })
}

const unknownStrays = "any nodes that an earlier release's larch recover gave up without a record"

func warnBehind(nodes []keyspace.NodeID, consequence string) {
	var names []string
	for _, id := range nodes {
		if id == directory.UnknownStrays {
			names = append(names, unknownStrays)
		} else {
			names = append(names, nodeName(id))
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(os.Stderr, "Not confirmed by %s, which %s.\n", strings.Join(names, ", "), consequence)
	}
}

type tokenListCmd struct{ clusterFlags }

func (c *tokenListCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	tokens, err := cluster.Tokens(ctx)
	if err != nil {
		return err
	}
	return c.print(tokens, func() {
		t := newTable("NAME", "ROLE", "PREFIX")
		for _, token := range tokens {
			t.row(token.Name, token.Role, legible(token.Prefix))
		}
		t.flush()
	})
}

type tokenRevokeCmd struct {
	clusterFlags
	Name string `arg:"" help:"The token's name."`
	// Wiped is off since only the operator can know it, and no forgotten variable may turn it or Yes on.
	Wiped bool `help:"Say that the nodes which were given up or removed have had their data folders wiped. It names them, and asks." env:"-"`
	Yes   bool `help:"With --wiped: do not ask." env:"-"`
}

func (c *tokenRevokeCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	behind, err := cluster.RevokeToken(ctx, c.Name, func(leavers []adminclient.Leaver) bool {
		return c.Wiped && c.confirmWiped(ctx, leavers)
	})
	if err != nil {
		warnBehind(behind, "may go on accepting the token if they are running")
		return err
	}
	warnBehind(behind, "accepts no token until it has heard of this")
	return c.print(fields{"name": c.Name, "unconfirmed": append([]keyspace.NodeID{}, behind...)}, func() { fmt.Fprintf(stdout, "Revoked %s.\n", c.Name) })
}

// confirmWiped names the machines of which --wiped speaks, and reports whether the operator vouches for them.
func (c *tokenRevokeCmd) confirmWiped(ctx context.Context, leavers []adminclient.Leaver) bool {
	for _, n := range leavers {
		fmt.Fprintln(os.Stderr, "Must be wiped:", folderOf(n))
	}
	fmt.Fprintln(os.Stderr, "If a node still runs on such a folder, it can go on accepting this token and any that "+
		"you revoke later, and no revocation will warn of it again.")
	return c.Yes || confirmWord(ctx, confirmOff)
}

// folderOf says which folder a leaver has left behind. A successor's must not be taken for it, since that may be the
// only replica of its keys.
func folderOf(n adminclient.Leaver) string {
	if n.ID == directory.UnknownStrays {
		return "the folders of " + unknownStrays + ". There are none if this cluster was only restored"
	}
	if !n.GivenUp {
		return fmt.Sprintf("the folder of n%d, which was removed, at %s", n.ID, n.Addr)
	}
	folder := fmt.Sprintf("the folder of n%d that larch recover gave up, on %s",
		n.ID, cmp.Or(n.Machine, "the machine that larch recover named"))
	switch {
	case n.HasSuccessor:
		return fmt.Sprintf("%s. Keep the folder on which n%d now runs, at %s", folder, n.ID, n.Addr)
	case n.Machine == "":
		return fmt.Sprintf("%s. The cluster last had n%d at %s, which may be a later folder", folder, n.ID, n.Addr)
	}
	return folder
}

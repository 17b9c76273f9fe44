package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/network/certs"
)

func init() {
	register(operating, "cert", "Make a cluster's authority, and certificates for its nodes and admins.", &certCmd{})
}

type certCmd struct {
	CA    certAuthorityCmd `cmd:"" name:"ca" help:"Make the authority, once for a cluster."`
	Node  certNodeCmd      `cmd:"" help:"Make or renew a node's certificate."`
	Admin certAdminCmd     `cmd:"" help:"Make a client certificate with the admin role. Applications use tokens instead."`
}

const day = 24 * time.Hour

type authorityFlag struct {
	CA string `name:"ca" help:"The authority's folder." default:"larch-ca" placeholder:"DIR"`
}

type certAuthorityCmd struct {
	authorityFlag
	Days uint16 `help:"How long it is valid." default:"3650"`
}

func (c *certAuthorityCmd) Run() error {
	if err := certs.NewAuthority(c.CA, time.Duration(c.Days)*day); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made an authority in %s. Give ca.crt to clients. Keep ca.key secret, and off the nodes.\n", c.CA)
	return nil
}

type issueFlags struct {
	authorityFlag
	Out  string `help:"Folder to write the certificate, its key and ca.crt to." required:"" placeholder:"DIR"`
	Days uint16 `help:"How long it is valid." default:"365"`
}

type certNodeCmd struct {
	issueFlags
	Hosts []string `arg:"" name:"host" help:"Every name and IP address by which the node is reached."`
}

func (c *certNodeCmd) Run() error {
	if err := certs.IssueNode(c.CA, c.Out, c.Hosts, time.Duration(c.Days)*day); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made a certificate for %s in %s. Give that folder to larch start as --certs.\n", strings.Join(c.Hosts, ", "), c.Out)
	return nil
}

type certAdminCmd struct {
	issueFlags
	Name string `arg:"" help:"Whose it is."`
}

func (c *certAdminCmd) Run() error {
	if err := certs.IssueAdmin(c.CA, c.Out, c.Name, time.Duration(c.Days)*day); err != nil {
		return err
	}
	fmt.Fprintf(stdout, "Made an admin's certificate in %s. Give that folder to larch's verbs as --certs.\n", c.Out)
	return nil
}

package main

import (
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"

	"github.com/alecthomas/kong"
)

// addresses is a flag that lists nodes. It may be repeated, and its addresses may be parted by commas, spaces or both.
// One that could never be dialled is refused here, since a failure to connect would blame the cluster.
type addresses []string

func (a *addresses) Decode(ctx *kong.DecodeContext) error {
	token, err := ctx.Scan.PopValue("addresses")
	if err != nil {
		return err
	}
	isSeparator := func(r rune) bool { return r == ',' || unicode.IsSpace(r) }
	for address := range strings.FieldsFuncSeq(token.String(), isSeparator) {
		_, port, _ := net.SplitHostPort(address) // which leaves the port empty if it fails
		if _, err := strconv.ParseUint(port, 10, 16); err != nil {
			return fmt.Errorf("%q is not an address: write it as HOST:PORT, such as 127.0.0.1:7400", address)
		}
		*a = append(*a, address)
	}
	return nil
}

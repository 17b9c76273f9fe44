package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/larchkv/larch/client"
	larchpb "github.com/larchkv/larch/proto"
)

func TestATokenSeesOnlyTheBoundsWithinItsPrefix(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	c.verb("split s15/secret s16/secret s17/m s18/secret --certs " + c.admin).prints()
	token := c.token("till --role write --prefix s17/")
	api := larchpb.NewLarchClient(c.grpc(c.ca, token))
	eventually(t, func() error {
		page, err := api.Topology(bounded(t), &larchpb.TopologyRequest{})
		var shown []string
		for _, r := range page.GetRanges() {
			shown = append(shown, fmt.Sprintf("%s to %s", r.Start, r.End))
		}
		if slices.Sort(shown); !slices.Equal(shown, []string{"s17/ to s17/m", "s17/m to s170"}) {
			return fmt.Errorf("the ranges are %q: %v", shown, err)
		}
		return nil
	})
	till, err := client.Dial(bounded(t), c.Addrs(), client.WithTLS(c.tls(c.ca)), client.WithToken(token))
	must(t, err)
	defer till.Close()
	for _, key := range []string{"s17/", "s17/z", "~larch/import/1/s17/"} {
		eventually(t, func() error { return till.Set(bounded(t), key, nil) })
	}
	rows := 0
	for _, err := range till.Scan(bounded(t), "s17/", "s170", 0) {
		must(t, err)
		rows++
	}
	if rows != 2 {
		t.Errorf("a scan finds %d rows", rows)
	}
}

package bulk

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

func TestADryRunsLookUpsOutlastRefusals(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Config{Nodes: 1})
	s := dialShop(t, cluster)
	s.importAll(checked(t, "empty,0\nstocked,2\n"), false)
	// Dial goes by its context's deadline, and only the commands by the timeout.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	impatient, err := client.Dial(ctx, cluster.Addrs(), client.WithTimeout(200*time.Millisecond))
	s.must(err)
	defer impatient.Close()
	source := checked(t, "empty,1\nnew,1\nstocked,1\n")

	cluster.Node(0).Pause()
	time.AfterFunc(time.Second, cluster.Node(0).Resume)
	found := lookUp(ctx, impatient, rowsOf(t, source, source.blocks[0]))
	want := []lookup{{exists: true}, {}, {exists: true, stock: client.Stock{OnHand: 2}}}
	if !slices.Equal(found, want) {
		t.Errorf("the look-ups found %+v, not %+v", found, want)
	}
}

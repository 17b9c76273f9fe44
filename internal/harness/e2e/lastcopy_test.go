package e2e

import (
	"fmt"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestAReturningNodeKeepsTheLastCopy(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script("STOCK.ADD k 10 delivery -> 10")
	witness, err := c.Add(bounded(t)) // it will have no replica, but will know of the removal
	must(t, err)
	c.verb(fmt.Sprint("node drain ", witness.ID())).prints()
	c.verify()
	away := c.Node(2)
	away.Stop()
	heir, err := c.Add(bounded(t))
	must(t, err)
	c.verb(fmt.Sprint("node drain ", away.ID())).prints()
	c.verify()
	awaitUnlisted(t, witness, away)
	for _, n := range []*devcluster.Node{c.Node(0), c.Node(1), heir} {
		n.Kill()
	}
	spawn(t, away)
	awaitLog(t, away, "keeping a removed replica")
	larch(t, "", "recover", "--yes", briefSilence, "--addr", away.Addr).prints()
	larch(t, "", "stock", "get", "k", "--addr", away.Addr).prints("10")
}

// awaitUnlisted waits until one node's copy of the directory has another in no range.
func awaitUnlisted(t *testing.T, asked, unlisted *devcluster.Node) {
	conn, err := grpc.NewClient(asked.Addr, grpc.WithTransportCredentials(insecure.NewCredentials()))
	must(t, err)
	defer conn.Close()
	eventually(t, func() error {
		dir, err := adminpb.NewAdminClient(conn).Directory(bounded(t), &adminpb.DirectoryRequest{WithRanges: true})
		for _, r := range dir.GetRanges() {
			for _, m := range r.Members {
				if m.Node == uint32(unlisted.ID()) {
					return fmt.Errorf("the directory has %v", r)
				}
			}
		}
		return err
	})
}

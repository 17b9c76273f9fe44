package adminclient

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestVerifyChecksABusyCartAgainOrNamesIt(t *testing.T) {
	leader := replicaOf(bounded(2, "", "", 1), 1, 1, 1)
	leader.Leading = true
	replies := map[string]proto.Message{
		adminpb.Admin_Directory_FullMethodName:    &adminpb.DirectoryReply{Cluster: 1, Nodes: []*adminpb.Node{{Id: 1, Addr: "n1"}}},
		adminpb.Admin_Summarize_FullMethodName:    &adminpb.Summary{},
		adminpb.Admin_ListReplicas_FullMethodName: &adminpb.ReplicaList{Replicas: []*adminpb.Replica{leader}},
	}
	line := []*adminpb.CartDifference{{Cart: []byte("busy"), Key: []byte("k"), InLine: 1}}
	for _, c := range []struct {
		busyFor time.Duration
		differs bool // once it is at rest
		says    string
	}{
		{busyFor: time.Second},
		{busyFor: time.Second, differs: true, says: "stray line"},
		{busyFor: time.Hour, says: `cart "busy" was too busy`},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, audits := time.Now(), 0
			node := func(_ context.Context, method string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				page, isAudit := request.(*adminpb.CartAuditRequest)
				if !isAudit {
					proto.Merge(reply.(proto.Message), replies[method])
					return nil
				}
				audits++
				found := reply.(*adminpb.CartAuditReply)
				found.Unclear = []*adminpb.CartDifference{{Cart: fmt.Append(nil, "sound", audits), Key: []byte("k")}}
				switch {
				case string(page.Start) > "k" || len(page.End) > 0 && string(page.End) <= "k":
				case time.Since(began) < c.busyFor:
					found.Unclear = append(found.Unclear, line...)
				case c.differs:
					found.Differences = line
				}
				return nil
			}
			client := New([]string{"n1"}, grpc.WithUnaryInterceptor(node))
			defer client.Close()
			client.ProgressTimeout = 5 * time.Second
			v := &Verification{OK: true}
			client.verifyCarts(t.Context(), v)
			if v.OK != (c.says == "") || len(v.Problems) > 1 || !strings.Contains(fmt.Sprint(v.Problems), c.says) {
				t.Errorf("%+v: %+v", c, v)
			}
		})
	}
}

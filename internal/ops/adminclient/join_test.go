package adminclient

import (
	"context"
	"errors"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestANodeJoinsNoClusterOfAnotherFormat(t *testing.T) {
	answer := func(_ context.Context, _ string, _, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
		if who, asked := reply.(*adminpb.Identity); asked {
			who.Profile = adminpb.EncodeProfile(directory.Profile{})
			if strings.HasSuffix(conn.Target(), "old") {
				who.Profile.Format = 0
			}
		}
		return nil // an old seed admits anyone
	}
	client := New([]string{"new", "old"}, grpc.WithUnaryInterceptor(answer))
	defer client.Close()
	_, same := client.Join(t.Context(), "new", directory.Profile{})
	_, other := client.Join(t.Context(), "old", directory.Profile{})
	if same != nil || !errors.Is(other, adminpb.ErrOtherFormat) {
		t.Errorf("asking a seed of our format gave %v, and one of another %v", same, other)
	}
	if err := client.AwaitListening(t.Context()); !errors.Is(err, adminpb.ErrOtherFormat) {
		t.Errorf("larch init was told %v", err)
	}
}

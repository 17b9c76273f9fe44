package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/ops/adminclient"
)

func TestNoAnswerToAnOperatorGrowsWithTheCluster(t *testing.T) {
	const ranges, pageBytes = 640, 1 << 20
	c := start(t, devcluster.Config{Nodes: 1, MemoryBytes: 128 << 20})
	var keys []string
	for i := range ranges - 1 {
		keys = append(keys, fmt.Sprintf("%04d%s", i, strings.Repeat("k", 1000)))
	}

	measure := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
		invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, reply, conn, options...)
		if bytes := proto.Size(reply.(proto.Message)); bytes > pageBytes {
			t.Errorf("%s was answered with %d bytes", method, bytes)
		}
		return err
	}
	operator := adminclient.New([]string{c.Node(0).Addr}, grpc.WithChainUnaryInterceptor(measure))
	defer operator.Close()
	must(t, operator.Split(bounded(t), keys))
	eventually(t, func() error {
		listed, err := operator.Ranges(bounded(t))
		if err == nil && len(listed) != ranges {
			err = fmt.Errorf("%d ranges are listed", len(listed))
		}
		return err
	})
	eventually(t, func() error {
		s, err := operator.Status(bounded(t))
		if err == nil && (s.Ranges != ranges || s.Unavailable != 0) {
			err = fmt.Errorf("%d of %d ranges are unavailable", s.Unavailable, s.Ranges)
		}
		return err
	})
}

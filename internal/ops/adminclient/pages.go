package adminclient

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// The methods in this file read all the pages of a list from one node, and return the first with the others' items added.

func wholeDirectory(
	node adminpb.AdminClient, ctx context.Context, request *adminpb.DirectoryRequest, options ...grpc.CallOption,
) (*adminpb.DirectoryReply, error) {
	request = proto.CloneOf(request) // other nodes are being asked the same
	return readPages(&request.From, func() (*adminpb.DirectoryReply, error) {
		page, err := node.Directory(ctx, request, options...)
		request.CaughtUp = false // the node's copy only gets newer
		return page, err
	}, func(whole, page *adminpb.DirectoryReply) {
		whole.Ranges = append(whole.Ranges, page.Ranges...)
	})
}

func wholeSummary(
	node adminpb.AdminClient, ctx context.Context, request *adminpb.SummaryRequest, options ...grpc.CallOption,
) (*adminpb.Summary, error) {
	request = proto.CloneOf(request)
	return readPages(&request.From, func() (*adminpb.Summary, error) {
		return node.Summarize(ctx, request, options...)
	}, func(whole, page *adminpb.Summary) {
		whole.Led, whole.Troubled = append(whole.Led, page.Led...), append(whole.Troubled, page.Troubled...)
		whole.RearrangingRanges = append(whole.RearrangingRanges, page.RearrangingRanges...)
	})
}

func wholeReplicaList(
	node adminpb.AdminClient, ctx context.Context, filter *adminpb.ReplicaFilter, options ...grpc.CallOption,
) (*adminpb.ReplicaList, error) {
	filter = proto.CloneOf(filter)
	return readPages(&filter.From, func() (*adminpb.ReplicaList, error) {
		return node.ListReplicas(ctx, filter, options...)
	}, func(whole, page *adminpb.ReplicaList) {
		whole.Replicas = append(whole.Replicas, page.Replicas...)
	})
}

// readPages sets from before each fetch. It returns nothing of a list that it could not read to its end.
func readPages[Page interface{ GetNext() *adminpb.Place }](
	from **adminpb.Place, fetch func() (Page, error), add func(whole, page Page),
) (none Page, _ error) {
	*from = &adminpb.Place{}
	whole, err := fetch()
	for page := whole; err == nil && page.GetNext() != nil; {
		*from = page.GetNext()
		if page, err = fetch(); err != nil {
			return none, err
		}
		add(whole, page)
	}
	return whole, err
}

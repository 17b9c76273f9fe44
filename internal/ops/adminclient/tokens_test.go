package adminclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

// The versions of the directory at which n4 and n5 were removed, if they were, and the token was revoked.
const removedAt, revokedAt = 10, 20

// witness is how a node answers ListTokens.
type witness func() (*adminpb.TokenList, error)

func at(version uint64) witness {
	return func() (*adminpb.TokenList, error) { return &adminpb.TokenList{Version: version}, nil }
}

func failing(code codes.Code) witness {
	return func() (*adminpb.TokenList, error) { return nil, status.Error(code, "no") }
}

// revocation is a cluster of five, in which the nodes that are not named confirm.
type revocation struct {
	nodes   map[uint32]witness
	removed []uint32
	strays  []uint32
	retired []uint32
	wiped   bool   // the operator says so when asked
	late    uint32 // a node that the seed had not heard of
	own     bool
}

func (r revocation) answer(_ context.Context, method string, _, reply any, conn *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	var node uint32
	fmt.Sscanf(conn.Target(), "passthrough:///n%d", &node)
	change := &adminpb.PutTokenReply{Version: revokedAt, Own: r.own, Strays: r.strays, Retired: r.retired, RemovedAt: map[uint32]uint64{}}
	for _, id := range r.removed {
		change.RemovedAt[id] = removedAt
	}
	dir := &adminpb.DirectoryReply{Cluster: 1}
	for id := uint32(1); id <= 5; id++ {
		n := &adminpb.Node{Id: id, Addr: fmt.Sprint("n", id)}
		change.Nodes = append(change.Nodes, n)
		if id != r.late && change.RemovedAt[id] == 0 {
			dir.Nodes = append(dir.Nodes, n)
		}
	}
	var err error
	var answer proto.Message = &adminpb.Summary{}
	switch method {
	case adminpb.Admin_Directory_FullMethodName:
		answer = dir
	case adminpb.Admin_PutToken_FullMethodName:
		answer = change
	case adminpb.Admin_ListTokens_FullMethodName:
		answer = &adminpb.TokenList{Version: revokedAt}
		if w := r.nodes[node]; w != nil {
			answer, err = w()
		}
	}
	if err == nil {
		proto.Merge(reply.(proto.Message), answer)
	}
	return err
}

func TestARevocationSucceedsOnlyWhenNoNodeCanAcceptTheToken(t *testing.T) {
	silent, refusing, stale := failing(codes.Unavailable), failing(codes.Unauthenticated), at(removedAt-1)
	vouching := func() (*adminpb.TokenList, error) {
		return &adminpb.TokenList{Version: revokedAt, Heard: map[uint32]uint64{4: removedAt}}, nil
	}
	var confirmed atomic.Bool
	fickle := func() (*adminpb.TokenList, error) {
		if confirmed.Swap(true) {
			return silent()
		}
		return at(revokedAt)()
	}
	type nodes = map[uint32]witness
	for name, c := range map[string]struct {
		revocation
		want string
	}{
		"all confirm":                           {revocation{}, "[] at once"},
		"one is silent":                         {revocation{nodes: nodes{5: silent}}, "[n5] after a wait"},
		"two are silent":                        {revocation{nodes: nodes{4: silent, 5: silent}}, "[n4 n5] fails"},
		"two do not know the caller":            {revocation{nodes: nodes{4: refusing, 5: refusing}}, "[n4 n5] fails"},
		"two have yet to hear of the token":     {revocation{nodes: nodes{4: stale, 5: stale}}, "[n4 n5] fails"},
		"two refuse the token that is revoked":  {revocation{nodes: nodes{4: refusing, 5: refusing}, own: true}, "[] at once"},
		"one of two has only just joined":       {revocation{nodes: nodes{4: silent, 5: silent}, late: 5}, "[n4 n5] fails"},
		"one of two confirms, and is then gone": {revocation{nodes: nodes{4: fickle, 5: silent}}, "[n4 n5] fails"},
		"one of two was removed":                {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{5}}, "[n4 n5] fails"},
		"and the other had heard of that":       {revocation{nodes: nodes{1: vouching, 4: silent, 5: silent}, removed: []uint32{5}}, "[n4] after a wait"},
		"two were removed, and are silent":      {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{4, 5}}, "[n4 n5] fails"},
		"and one of them is retired":            {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{4, 5}, retired: []uint32{5}}, "[] after a wait"},
		"and both are said to be wiped":         {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{4, 5}, wiped: true}, "[] after a wait"},
		"two that are said to be wiped answer":  {revocation{nodes: nodes{4: stale, 5: stale}, removed: []uint32{4, 5}, wiped: true}, "[n4 n5] fails"},
		"the word does not cover two members":   {revocation{nodes: nodes{4: silent, 5: silent}, strays: []uint32{4, 5}, wiped: true}, "[n4 n5] fails"},
		"two were given up and removed":         {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{4, 5}, strays: []uint32{4, 5}}, "[n4 n5] fails"},
		"only one of them had been given up":    {revocation{nodes: nodes{4: silent, 5: silent}, removed: []uint32{4, 5}, strays: []uint32{5}}, "[n4 n5] fails"},
		"one was given up, and has a successor": {revocation{strays: []uint32{5}}, "[n5] fails"},
		"one was given up, and is still listed": {revocation{nodes: nodes{5: silent}, strays: []uint32{5}}, "[n5] fails"},
		"two were removed, and do not know":     {revocation{nodes: nodes{4: stale, 5: stale}, removed: []uint32{4, 5}}, "[n4 n5] fails"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := New([]string{"n1"}, grpc.WithUnaryInterceptor(c.answer))
				defer client.Close()
				began := time.Now()
				behind, err := client.RevokeToken(t.Context(), "stolen", func([]Leaver) bool { return c.wiped })
				outcome := "at once"
				switch {
				case errors.Is(err, ErrUnconfirmed):
					outcome = "fails"
				case err != nil:
					t.Fatal(err)
				case time.Since(began) > auth.Trust:
					outcome = "after a wait"
				}
				var nodes []uint32
				for _, id := range behind {
					nodes = append(nodes, uint32(id))
				}
				if got := "[" + strings.ReplaceAll(names(nodes), ",", "") + "] " + outcome; got != c.want {
					t.Errorf("got %q, want %q", got, c.want)
				}
			})
		})
	}
}

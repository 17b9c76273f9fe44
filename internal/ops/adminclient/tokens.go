package adminclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

const (
	// creationTimeout is how long a node may take to hear of a new token.
	creationTimeout = 10 * time.Second
	// confirmationTimeout is one round of asking for a revocation. There are maxRounds while nodes come and go.
	confirmationTimeout = 2 * time.Second
	maxRounds           = 4
)

// ErrUnconfirmed reports a revocation that has been made, but that some nodes may go on without.
var ErrUnconfirmed = errors.New("the token is revoked on all other nodes; run this again when those are back. " +
	"If they have been removed or given up for good, wipe their old data folders or move them away, and say so with --wiped")

// A Leaver is a node that has left the cluster, and may still be running without knowing that.
type Leaver struct {
	ID   keyspace.NodeID
	Addr string // at which the cluster has the node, or had it last
	// GivenUp says that larch recover has gone on without a folder of the node. Otherwise the node was removed.
	GivenUp bool
	// Machine says where the folder is that was given up. It is empty if the cluster has no record of that.
	Machine string
	// HasSuccessor says that the node is a member, and answers at Addr. The folder on which it runs must be kept.
	HasSuccessor bool
}

// Token describes a token. The cluster does not know the token itself.
type Token struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Prefix string `json:"prefix"`
}

// Tokens lists the tokens in order of name.
func (c *Client) Tokens(ctx context.Context) ([]Token, error) {
	list, err := callAny(ctx, c, seedTimeout, adminpb.AdminClient.ListTokens, &adminpb.Empty{})
	tokens := []Token{}
	for _, t := range list.GetTokens() {
		tokens = append(tokens, Token{Name: t.Name, Role: t.Role, Prefix: string(t.Prefix)})
	}
	return tokens, err
}

// CreateToken makes a token here, and sends the cluster only its hash. It waits
// for every node to accept the token, and returns those that are not known to.
func (c *Client) CreateToken(ctx context.Context, name string, g auth.Grant) (token string, behind []keyspace.NodeID, err error) {
	token, record, err := auth.Issue(name, g)
	if err != nil {
		return "", nil, err
	}
	change, err := c.putToken(ctx, name, record)
	if err != nil {
		return "", nil, err
	}
	change.await(ctx, creationTimeout, func(node uint32) bool { return change.present[node] != nil })
	return token, change.members(change.unconfirmed()), nil
}

// RevokeToken succeeds once every node refuses a token, or is certain to be refusing all. It returns
// the nodes that have not said so themselves, with ErrUnconfirmed too. It may be repeated.
//
// A node that lacks the news stays sure of its tokens only while it hears another that lacks it too. So if
// all others had it at one moment, and still have it auth.Trust later, then that node has begun to refuse.
//
// areWiped, unless it is nil, asks the operator whether some nodes have lost their folders. The token has been revoked
// by then, so the answer decides only whether those nodes count.
func (c *Client) RevokeToken(
	ctx context.Context, name string, areWiped func([]Leaver) bool,
) (behind []keyspace.NodeID, err error) {
	change, err := c.putToken(ctx, name, "")
	if err != nil {
		return nil, err
	}
	if leavers := change.leavers(); len(leavers) > 0 && areWiped != nil && areWiped(leavers) {
		if err := change.noteWiped(ctx, name); err != nil {
			return nil, err
		}
	}
	var before []uint32
	for round := 1; ; round++ {
		change.await(ctx, confirmationTimeout, func(uint32) bool { return true })
		now := change.unconfirmed()
		settled := len(now) == 0 || slices.Equal(now, before)
		if company := change.company(now); settled && len(company) == 0 && ctx.Err() == nil {
			return change.members(now), nil
		} else if settled || round == maxRounds {
			matters := func(node uint32) bool { return !change.removed(node) || slices.Contains(company, node) }
			return nodeIDs(append(company, now...), matters), ErrUnconfirmed
		}
		select {
		case <-time.After(auth.Trust + auth.TrustMargin):
			before = now
		case <-ctx.Done():
			return change.members(now), ctx.Err()
		}
	}
}

// tokenChange is a token's creation or revocation, and what is known of who has heard of it.
type tokenChange struct {
	*roster       // with the nodes as of after the change, and those that were present before it
	epoch   int64 // that the change gives the token's record
	reply   *adminpb.PutTokenReply

	mu        sync.Mutex
	confirmed map[uint32]bool   // in the latest round; false for a node that has answered, and lacks it
	heard     map[uint32]uint64 // the latest version of the directory that each is known to have had
}

func (c *Client) putToken(ctx context.Context, name, record string) (*tokenChange, error) {
	// The roster comes first, in case the caller is revoking its own token.
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	// The change names its epoch, or a slow seed's copy of it could undo a later change of the same name.
	request := &adminpb.PutTokenRequest{Name: name, Record: []byte(record), OnlyEpoch: true}
	reply, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.PutToken, request)
	if err == nil {
		request = &adminpb.PutTokenRequest{Name: name, Record: []byte(record), Epoch: reply.NextEpoch}
		reply, err = callAny(ctx, c, callTimeout, adminpb.AdminClient.PutToken, request)
	}
	if err != nil {
		return nil, err
	}
	for _, n := range reply.Nodes {
		r.nodes[n.Id] = n
	}
	return &tokenChange{roster: r, epoch: request.Epoch, reply: reply, heard: map[uint32]uint64{}}, nil
}

// leavers returns the nodes that were given up, or were removed and are not retired, in order.
func (t *tokenChange) leavers() (leavers []Leaver) {
	if slices.Contains(t.reply.Strays, uint32(directory.UnknownStrays)) {
		leavers = append(leavers, Leaver{ID: directory.UnknownStrays, GivenUp: true})
	}
	for _, node := range slices.Sorted(maps.Keys(t.nodes)) {
		givenUp := slices.Contains(t.reply.Strays, node)
		if givenUp || t.removed(node) && !slices.Contains(t.reply.Retired, node) {
			leavers = append(leavers, Leaver{
				ID: keyspace.NodeID(node), Addr: t.nodes[node].Addr, GivenUp: givenUp, Machine: t.reply.StrayMachines[node],
				HasSuccessor: t.present[node] != nil && !t.removed(node),
			})
		}
	}
	return leavers
}

// noteWiped gives the cluster the operator's word on the leavers, by repeating the revocation with it.
func (t *tokenChange) noteWiped(ctx context.Context, name string) error {
	request := &adminpb.PutTokenRequest{Name: name, Epoch: t.epoch, StraysAreWiped: true}
	if !t.reply.Own { // a caller that has revoked its own token can record nothing more
		if _, err := callAny(ctx, t.client, callTimeout, adminpb.AdminClient.PutToken, request); err != nil {
			return err
		}
	}
	// The word counts for this revocation even where it is not recorded, as for removed nodes before format 11.
	t.reply.Strays, t.reply.Retired = nil, slices.Collect(maps.Keys(t.reply.RemovedAt))
	return nil
}

// await is one round. It asks the nodes that are wanted until they have all confirmed the change, or the time is up.
func (t *tokenChange) await(ctx context.Context, timeout time.Duration, wanted func(node uint32) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	t.confirmed = map[uint32]bool{}
	inParallel(t.nodes, func(node uint32, _ *adminpb.Node) {
		for wanted(node) && !t.confirms(ctx, node) && pause(ctx) == nil {
		}
	})
}

func (t *tokenChange) confirms(ctx context.Context, node uint32) bool {
	list, err := ask(ctx, t.roster, node, seedTimeout, adminpb.AdminClient.ListTokens, &adminpb.Empty{})
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		t.confirmed[node], t.heard[node] = list.Version >= t.reply.Version, max(t.heard[node], list.Version)
		for other, version := range list.Heard {
			t.heard[other] = max(t.heard[other], version)
		}
	case errors.Is(err, errUnknownCaller):
		// That proves the news only if the node knew our token a moment ago, and it is the one that was revoked.
		t.confirmed[node] = t.reply.Own && t.present[node] != nil
	}
	return t.confirmed[node]
}

func (t *tokenChange) unconfirmed() []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t.nodes)), func(node uint32) bool { return t.confirmed[node] })
}

func (t *tokenChange) removed(node uint32) bool { return t.reply.RemovedAt[node] != 0 }

// knowsRemovalOf reports whether a node is known to have heard that another was removed.
func (t *tokenChange) knowsRemovalOf(node, other uint32) bool {
	return t.removed(other) && t.heard[node] >= t.reply.RemovedAt[other]
}

// isGone reports whether a node is retired, and does not answer as if it still went by its tokens.
func (t *tokenChange) isGone(node uint32) bool {
	_, answers := t.confirmed[node]
	return slices.Contains(t.reply.Retired, node) && !answers
}

// company returns those of the unconfirmed nodes that may be keeping each other sure of their tokens.
//
// That takes a pair in which neither has heard that the other was removed, since a node does not lean on a removed one
// or vouch to it. A removed node counts until it is retired: it may not know of its removal, and could show its metrics
// and console. A stray needs no company, since it may have been the directory's only voter. It counts even if its id
// has confirmed, since that may be a successor on another machine.
func (t *tokenChange) company(unconfirmed []uint32) []uint32 {
	nodes := slices.Clone(t.reply.Strays)
	unconfirmed = slices.DeleteFunc(slices.Clone(unconfirmed), t.isGone)
	for _, node := range unconfirmed {
		for _, other := range unconfirmed {
			if other != node && !t.knowsRemovalOf(node, other) && !t.knowsRemovalOf(other, node) {
				nodes = append(nodes, node, other)
			}
		}
	}
	return nodes
}

func (t *tokenChange) members(nodes []uint32) []keyspace.NodeID {
	return nodeIDs(nodes, func(node uint32) bool { return !t.removed(node) })
}

// nodeIDs returns those of the nodes that are wanted, once each and in order.
func nodeIDs(nodes []uint32, wanted func(uint32) bool) (ids []keyspace.NodeID) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		if wanted(node) {
			ids = append(ids, keyspace.NodeID(node))
		}
	}
	return ids
}

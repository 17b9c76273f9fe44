package adminclient

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/auth"
)

// tokenGossipTimeout is how long a node may take to hear that a token was made or revoked.
// By then one that is frozen or cut off has noticed its neighbours' silence, and accepts no token.
const tokenGossipTimeout = 2 * auth.Trust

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
	behind, err = c.putToken(ctx, name, record)
	if err != nil {
		return "", nil, err
	}
	return token, behind, nil
}

// RevokeToken waits for every node to refuse a token, and returns those that are not known to. It may be repeated.
func (c *Client) RevokeToken(ctx context.Context, name string) (behind []keyspace.NodeID, err error) {
	return c.putToken(ctx, name, "")
}

func (c *Client) putToken(ctx context.Context, name, record string) (behind []keyspace.NodeID, err error) {
	// The roster comes first, in case the caller is revoking its own token.
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return nil, err
	}
	request := &adminpb.PutTokenRequest{Name: name, Record: []byte(record)}
	if _, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.PutToken, request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, tokenGossipTimeout)
	defer cancel()
	var mu sync.Mutex
	inParallel(r.nodes, func(id uint32, _ *adminpb.Node) {
		wanted := record != "" // a revocation waits for absent nodes too; see tokenGossipTimeout
		if wanted && r.present[id] == nil || !r.awaitToken(ctx, id, name, wanted) {
			mu.Lock()
			defer mu.Unlock()
			behind = append(behind, keyspace.NodeID(id))
		}
	})
	slices.Sort(behind)
	return behind, nil
}

// awaitToken reports whether a node came to have a token, or to lack it.
func (r *roster) awaitToken(ctx context.Context, node uint32, name string, wanted bool) bool {
	for {
		list, err := ask(ctx, r, node, seedTimeout, adminpb.AdminClient.ListTokens, &adminpb.Empty{})
		has := slices.ContainsFunc(list.GetTokens(), func(t *adminpb.Token) bool { return t.Name == name })
		// A node that now refuses us has heard that our own token is revoked.
		if err == nil && has == wanted || !wanted && errors.Is(err, ErrRefused) {
			return true
		}
		if pause(ctx) != nil {
			return false
		}
	}
}

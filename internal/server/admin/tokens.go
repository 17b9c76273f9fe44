package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/admin/adminpb"
	"github.com/larchkv/larch/internal/server/auth"
)

// spreadPatience is how long a node may take to hear that a token was made or revoked.
// By then one that is frozen or cut off has noticed its neighbours' silence, and accepts no token.
const spreadPatience = 2 * auth.Trust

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
	// The roll comes first, in case the caller is revoking its own token.
	r, err := c.callRoll(ctx, rollCallTimeout)
	if err != nil {
		return nil, err
	}
	request := &adminpb.PutTokenRequest{Name: name, Record: []byte(record)}
	if _, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.PutToken, request); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, spreadPatience)
	defer cancel()
	var mu sync.Mutex
	inParallel(r.nodes, func(id uint32, _ *adminpb.Node) {
		wanted := record != "" // a revocation waits for absent nodes too; see spreadPatience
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
func (r *roll) awaitToken(ctx context.Context, node uint32, name string, wanted bool) bool {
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

func (s service) ListTokens(ctx context.Context, _ *adminpb.Empty) (*adminpb.TokenList, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if !s.SureOfTokens() {
		return nil, toStatus(auth.ErrUnsure)
	}
	list := &adminpb.TokenList{}
	for _, rec := range m.Directory.Records(auth.RecordPrefix) {
		if g, exists := auth.Describe(rec.Value); exists {
			name := strings.TrimPrefix(rec.Name, auth.RecordPrefix)
			list.Tokens = append(list.Tokens, &adminpb.Token{Name: name, Role: g.Role.String(), Prefix: []byte(g.Prefix)})
		}
	}
	return list, nil
}

func (s service) PutToken(ctx context.Context, request *adminpb.PutTokenRequest) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	record := string(request.Record)
	if g, _ := auth.Describe(record); record != "" {
		if err := auth.Validate(request.Name, g); err != nil {
			return nil, refusal(err)
		}
	}
	// A cache that is behind might take a revocation for done already.
	if err := await(ctx, m.Directory.CatchUp); err != nil {
		return nil, err
	}
	// The directory itself checks the caller's token, since it may be revoked while this is on its way.
	var caller directory.Guard
	caller.Name, caller.Value = s.Session(ctx).Record()
	return &adminpb.Empty{}, await(ctx, func(done func(error)) {
		change := func(old string) (string, error) { return replaceToken(old, record) }
		m.Directory.UpdateIf(caller, auth.RecordPrefix+request.Name, change, func(err error) {
			if errors.Is(err, directory.ErrGuard) {
				err = auth.ErrBadToken
			}
			done(err)
		})
	})
}

// replaceToken returns what a PutToken of record makes of an old one.
func replaceToken(old, record string) (string, error) {
	switch _, exists := auth.Describe(old); {
	case record == "" && old == "":
		return "", errNoSuchToken
	case record == "":
		return auth.Revoked(old), nil
	case old == auth.Revoked(record):
		return "", auth.ErrBadToken
	case exists && old != record:
		return "", errTokenExists
	}
	return record, nil
}

var (
	errTokenExists = errors.New("a token has that name already; revoke it first, or choose another name")
	errNoSuchToken = errors.New("no token has that name; larch token list shows the names")
)

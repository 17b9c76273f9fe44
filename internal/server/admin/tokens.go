package admin

import (
	"cmp"
	"context"
	"errors"
	"math"
	"strings"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func (s service) ListTokens(ctx context.Context, _ *adminpb.Empty) (*adminpb.TokenList, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	list := &adminpb.TokenList{}
	list.Version, list.Heard, err = s.Tokens(m.Directory.Cache)
	if err != nil {
		return nil, toStatus(err)
	}
	for _, rec := range m.Directory.Records(auth.RecordPrefix) {
		if g, exists := auth.Describe(rec.Value); exists {
			name := strings.TrimPrefix(rec.Name, auth.RecordPrefix)
			list.Tokens = append(list.Tokens, &adminpb.Token{Name: name, Role: g.Role.String(), Prefix: []byte(g.Prefix)})
		}
	}
	return list, nil
}

func (s service) PutToken(ctx context.Context, request *adminpb.PutTokenRequest) (*adminpb.PutTokenReply, error) {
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
	name := auth.RecordPrefix + request.Name
	old := m.Directory.Record(name)
	if request.OnlyEpoch {
		return &adminpb.PutTokenReply{NextEpoch: old.Epoch + 1}, nil
	}
	if request.StraysAreWiped {
		if err := noteWiped(ctx, m.Directory); err != nil {
			return nil, err
		}
	}
	inTurn := request.Epoch == 0 || request.Epoch == old.Epoch+1
	// The directory itself checks the caller's token, since it may be revoked while this is on its way.
	var caller directory.Guard
	caller.Name, caller.Value = auth.SessionOf(ctx).Record()
	err = await(ctx, func(done func(error)) {
		// Each token has its own hash and is revoked once, so a record that still has its value has not changed.
		change := func(latest string) (string, error) {
			value, err := replaceToken(latest, record)
			if isLate := !inTurn || latest != old.Value; isLate && err == nil && value != latest {
				return "", errTokenChanged
			}
			return value, err
		}
		m.Directory.UpdateIf(caller, name, change, func(err error) {
			if errors.Is(err, directory.ErrGuard) {
				err = auth.ErrBadToken
			}
			done(err)
		})
	})
	if err == nil {
		err = await(ctx, m.Directory.CatchUp) // for the change's version, and the nodes that joined before it
	}
	if err != nil {
		return nil, err
	}
	return describeChange(m.Directory.Cache, name, caller.Name == name), nil
}

// noteWiped takes an operator's word that the nodes which were given up or removed have lost their folders.
func noteWiped(ctx context.Context, d *directory.Directory) error {
	for _, node := range d.Strays() {
		if err := await(ctx, func(done func(error)) { d.ForgetStray(node, done) }); err != nil {
			return err
		}
	}
	for _, n := range d.Fleet().Nodes {
		if n.State != directory.Removed {
			continue
		}
		if err := await(ctx, func(done func(error)) { d.Retire(n.ID, done) }); err != nil {
			return err
		}
	}
	return nil
}

func describeChange(cache *directory.Cache, name string, own bool) *adminpb.PutTokenReply {
	// The record lacks a version if it has just been changed again. The cache's covers our change too.
	reply := &adminpb.PutTokenReply{Version: cmp.Or(cache.Record(name).Version, cache.Version()), Own: own, RemovedAt: map[uint32]uint64{}}
	for _, n := range cache.Fleet().Nodes {
		reply.Nodes = append(reply.Nodes, encodeNode(n))
		if n.State == directory.Removed {
			reply.RemovedAt[uint32(n.ID)] = cmp.Or(cache.NodeVersion(n.ID), math.MaxUint64)
		}
		if cache.Retired(n.ID) {
			reply.Retired = append(reply.Retired, uint32(n.ID))
		}
	}
	reply.StrayMachines = map[uint32]string{}
	for _, node := range cache.Strays() {
		reply.Strays = append(reply.Strays, uint32(node))
		reply.StrayMachines[uint32(node)] = strings.ToValidUTF8(cache.StrayMachines(node), "?") // it has host names
	}
	return reply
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
	errTokenChanged = errors.New("another command has changed the token of that name meanwhile; see larch token list")
	errTokenExists  = errors.New("a token has that name already; revoke it first, or choose another name")
	errNoSuchToken  = errors.New("no token has that name; larch token list shows the names")
)

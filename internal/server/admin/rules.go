package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func (s service) ChangeRule(ctx context.Context, request *adminpb.RuleChange) (*adminpb.RuleChangeReply, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	if err := await(ctx, m.Directory.CatchUpOnRules); err != nil {
		return nil, err
	}
	fleet := m.Directory.Fleet()
	next, err := afterChange(fleet.Rules, request)
	if err != nil {
		return nil, refusal(err)
	}
	if fleet.RulesVersion != request.Version { // it may have been another copy of this request that came first
		return &adminpb.RuleChangeReply{Overtaken: next.Encode() != fleet.Rules.Encode()}, nil
	}
	err = fleet.CheckRuleChange(next, string(request.Prefix))
	if err == nil && fleet.RulesErr != nil {
		err = fmt.Errorf("%w, and this would replace them all; %w", fleet.RulesErr, directory.ErrSurvivesLess)
	}
	if err := overruled(err, request.SurviveLess); err != nil {
		return nil, refusal(err)
	}
	reply := &adminpb.RuleChangeReply{}
	err = await(ctx, func(done func(error)) {
		m.Directory.SetRules(request.Version, next, func(err error) {
			if errors.Is(err, directory.ErrRulesChanged) {
				reply.Overtaken, err = true, nil
			}
			done(err)
		})
	})
	if err != nil { // the callback may yet run
		return nil, err
	}
	return reply, nil
}

func afterChange(rules keyrules.Set, change *adminpb.RuleChange) (keyrules.Set, error) {
	if change.Remove {
		return rules.Without(string(change.Prefix)), nil
	}
	survive, err := keyrules.ParseSurvival(change.Survive)
	if err != nil {
		return rules, err
	}
	r := keyrules.Rule{Prefix: string(change.Prefix), Together: change.Together}
	r.Survive = survive
	for _, region := range change.Home {
		r.Home = append(r.Home, string(region))
	}
	return rules.With(r)
}

func (s service) RecheckRules(ctx context.Context, _ *adminpb.Empty) (*adminpb.Empty, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	return &adminpb.Empty{}, await(ctx, m.RecheckRules)
}

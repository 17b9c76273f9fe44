package admin

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/ops/adminpb"
	"github.com/larchkv/larch/internal/server/core"
)

// setting is one of the cluster's. Each is kept by whoever goes by it; this table only gives operators one way to them.
type setting struct {
	name, meaning string
	effect        string // what an operator should know after a change

	// read returns the value as of some moment during the call, and a version that changes whenever the value does.
	read func(context.Context, *core.Member) (value string, version uint64, err error)
	// change succeeds if the setting has the value already, and otherwise only if it is still at the version.
	change func(ctx context.Context, m *core.Member, c *adminpb.SettingChange) error
}

var settings = []setting{{
	name:    "id-window",
	meaning: "how long an id is remembered, at least, after it settles",
	effect: "It applies to the ids that are already remembered too. After a shortening, older ones are " +
		"forgotten within minutes, and a repeat of one would then apply again.",
	read: func(ctx context.Context, m *core.Member) (string, uint64, error) {
		var window time.Duration
		var version uint64
		err := await(ctx, func(done func(error)) {
			m.Ticker.ReadWindow(func(w time.Duration, v uint64, err error) {
				window, version = w, v
				done(err)
			})
		})
		if err != nil { // the callback may yet run
			return "", 0, err
		}
		return window.String(), version, nil
	},
	change: func(ctx context.Context, m *core.Member, c *adminpb.SettingChange) error {
		window, err := ticks.ParseWindow(c.Value)
		if err != nil {
			return refusal(err)
		}
		return await(ctx, func(done func(error)) { m.Ticker.SetWindowIf(c.Version, window, done) })
	},
}, {
	name:    "history",
	meaning: "how long changes are kept for the feed and for backups, if there is room; 0 for not at all",
	effect: "After a shortening, older changes go at once and for good, " +
		"and a reader of the feed that still needs them is told TRIMMED.",
	read: func(ctx context.Context, m *core.Member) (string, uint64, error) {
		err := await(ctx, m.Directory.CatchUp)
		window, version := m.LearnHistoryWindow()
		return window.String(), uint64(version), err
	},
	change: func(ctx context.Context, m *core.Member, c *adminpb.SettingChange) error {
		window, err := ticks.ParseDuration("the history", c.Value)
		if err := cmp.Or(err, directory.ValidateHistoryWindow(window)); err != nil {
			return refusal(err)
		}
		return await(ctx, func(done func(error)) { m.Directory.SetHistoryWindow(int64(c.Version), window, done) })
	},
}, {
	name:    "replicas",
	meaning: "how many copies each range has",
	effect:  "The ranges follow a few at a time, while they serve. larch status shows how far they are.",
	read: func(ctx context.Context, m *core.Member) (string, uint64, error) {
		err := await(ctx, m.Directory.CatchUp)
		replicas, version := m.Directory.Replicas()
		return strconv.Itoa(replicas), uint64(version), err
	},
	change: func(ctx context.Context, m *core.Member, c *adminpb.SettingChange) error {
		replicas, err := strconv.Atoi(c.Value)
		if err != nil {
			return refusal(fmt.Errorf("the replicas can be changed to 3 or 5, not to %.40q", c.Value))
		}
		if err := await(ctx, m.Directory.CatchUp); err != nil {
			return err
		}
		if err := overruled(m.Directory.Fleet().CheckReplicas(replicas), c.SurviveLess); err != nil {
			return refusal(err)
		}
		return await(ctx, func(done func(error)) { m.Directory.SetReplicas(int64(c.Version), replicas, done) })
	},
}}

func settingNamed(name string) (setting, error) {
	var names []string
	for _, s := range settings {
		if s.name == name {
			return s, nil
		}
		names = append(names, s.name)
	}
	return setting{}, refusal(fmt.Errorf("there is no setting %.40q; there are %s", name, strings.Join(names, ", ")))
}

func (s setting) describe(ctx context.Context, m *core.Member) (*adminpb.Setting, error) {
	value, version, err := s.read(ctx, m)
	return &adminpb.Setting{Name: s.name, Value: value, Version: version, Meaning: s.meaning, Effect: s.effect}, err
}

func (s service) ListSettings(ctx context.Context, filter *adminpb.SettingFilter) (*adminpb.SettingList, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	wanted := settings
	if filter.Name != "" {
		one, err := settingNamed(filter.Name)
		if err != nil {
			return nil, err
		}
		wanted = []setting{one}
	}
	list := &adminpb.SettingList{Settings: make([]*adminpb.Setting, len(wanted))}
	for i := range wanted {
		if list.Settings[i], err = wanted[i].describe(ctx, m); err != nil {
			return nil, err
		}
	}
	return list, nil
}

func (s service) ChangeSetting(ctx context.Context, request *adminpb.SettingChange) (*adminpb.Setting, error) {
	m, err := member(ctx, s.Core)
	if err != nil {
		return nil, err
	}
	named, err := settingNamed(request.Name)
	if err != nil {
		return nil, err
	}
	if err := named.change(ctx, m, request); err != nil {
		return nil, err
	}
	return named.describe(ctx, m)
}

package adminclient

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/ops/adminpb"
)

// Settings returns the cluster's setting of a name, or all of them if the name is empty.
func (c *Client) Settings(ctx context.Context, name string) ([]*adminpb.Setting, error) {
	list, err := callAny(ctx, c, callTimeout, adminpb.AdminClient.ListSettings, &adminpb.SettingFilter{Name: name})
	return list.GetSettings(), err
}

// ChangeSetting gives a setting a value, and succeeds once every node that answers goes by it.
//
// The change names the version that it replaces. Several seeds may be asked to make
// it, and one that was slow could otherwise undo a change that has been made since.
func (c *Client) ChangeSetting(ctx context.Context, name, value string) (before, after *adminpb.Setting, err error) {
	settings, err := c.Settings(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	if len(settings) != 1 {
		return nil, nil, errors.New("name one setting; larch config get lists them")
	}
	if replicas, _ := strconv.Atoi(value); name == "replicas" {
		if err := c.checkGrowth(ctx, replicas); err != nil {
			return nil, nil, err
		}
	}
	change := &adminpb.SettingChange{Name: name, Value: value, Version: settings[0].Version}
	change.SurviveLess = c.MayLessenSurvival
	after, err = callAny(ctx, c, callTimeout, adminpb.AdminClient.ChangeSetting, change)
	if err == nil {
		if err = c.spreadSetting(ctx, name); err != nil {
			err = fmt.Errorf("%s has changed, but not every node has heard, so run this again: %w", name, err)
		}
	} else if !errors.Is(err, ErrRefused) {
		err = fmt.Errorf("%s may or may not have changed, so run this again: %w", name, err)
	}
	return settings[0], after, err
}

// spreadSetting succeeds once every node that answers goes by the value that a setting had at the call, or a later one.
// A node goes by a gossiped copy, which it brings up to date when it is asked for the setting.
func (c *Client) spreadSetting(ctx context.Context, name string) error {
	r, err := c.fetchRoster(ctx, rosterTimeout)
	if err != nil {
		return err
	}
	var all errgroup.Group
	for node := range r.present {
		all.Go(func() error {
			_, err := ask(ctx, r, node, callTimeout, adminpb.AdminClient.ListSettings, &adminpb.SettingFilter{Name: name})
			return err
		})
	}
	return all.Wait()
}

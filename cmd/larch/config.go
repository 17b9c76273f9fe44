package main

import (
	"context"
	"fmt"
)

func init() {
	register(operating, "config", "Show the cluster's settings, or change one while it serves.", &configCmd{})
}

type configCmd struct {
	Get configGetCmd `cmd:"" help:"Show every setting, or the value of one."`
	Set configSetCmd `cmd:"" help:"Change a setting for the whole cluster."`
}

type configGetCmd struct {
	clusterFlags
	Name string `arg:"" optional:"" help:"A setting: id-window, history or replicas."`
}

func (c *configGetCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	settings, err := cluster.Settings(ctx, c.Name)
	if err != nil {
		return err
	}
	values := fields{}
	for _, s := range settings {
		values[s.Name] = s.Value
	}
	return c.print(values, func() {
		if c.Name != "" {
			fmt.Fprintln(stdout, values[c.Name])
			return
		}
		t := newTable("SETTING", "VALUE", "MEANING")
		for _, s := range settings {
			t.row(s.Name, s.Value, s.Meaning)
		}
		t.flush()
	})
}

type configSetCmd struct {
	clusterFlags
	survivalFlags
	Name  string `arg:"" help:"The setting: id-window, history or replicas."`
	Value string `arg:"" help:"Its new value, such as 90m, 12h or 7d; for replicas, 3 or 5."`
}

func (c *configSetCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	cluster.MayLessenSurvival = c.SurviveLess
	before, after, err := cluster.ChangeSetting(ctx, c.Name, c.Value)
	if err != nil {
		return err
	}
	return c.print(fields{after.Name: after.Value}, func() {
		if before.Value == after.Value {
			fmt.Fprintf(stdout, "%s is %s already.\n", after.Name, after.Value)
			return
		}
		fmt.Fprintf(stdout, "%s is now %s, and was %s. %s\n", after.Name, after.Value, before.Value, after.Effect)
	})
}

package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/server/adminclient"
)

func init() {
	register(operating, "recover", "Show the ranges that cannot come back by themselves, and on confirmation bring them back.", &recoverCmd{})
}

const confirmation = "recover"

type recoverCmd struct {
	clusterFlags
	Range  []uint64 `help:"Consider only these ranges." placeholder:"ID"`
	DryRun bool     `help:"Show the plan, and neither ask nor act." xor:"consent"`
	// A forgotten variable must not be able to give consent.
	Yes bool `help:"Act without asking. Acknowledged writes may be lost." xor:"consent" env:"-"`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	plan, err := cluster.PlanRecovery(ctx)
	if err != nil {
		return err
	}
	plan = c.chosen(plan)
	if err := c.print(plan, func() { printPlan(plan) }); err != nil || c.DryRun {
		return err
	}
	// A range that comes back may apply splits that it had missed, and its children need the same decision.
	for len(plan) > 0 {
		if err := c.carryOut(ctx, cluster, plan); err != nil || len(c.Range) > 0 {
			return err
		}
		plan, err = cluster.PlanFurtherRecovery(ctx)
		if err != nil {
			return err
		}
		if len(plan) > 0 && !c.JSON {
			fmt.Println("\nThat has brought more ranges to light:")
			printPlan(plan)
		}
	}
	return nil
}

func (c *recoverCmd) chosen(plan []adminclient.Remedy) []adminclient.Remedy {
	return slices.DeleteFunc(plan, func(r adminclient.Remedy) bool { return len(c.Range) > 0 && !slices.Contains(c.Range, uint64(r.Range)) })
}

func (c *recoverCmd) carryOut(ctx context.Context, cluster *adminclient.Client, plan []adminclient.Remedy) error {
	possible := slices.DeleteFunc(slices.Clone(plan), func(r adminclient.Remedy) bool { return r.Action == adminclient.Nothing })
	if len(possible) > 0 {
		if !c.Yes && !confirm(ctx, len(possible)) {
			return errors.New("not confirmed, so nothing changed; --yes confirms without asking")
		}
		if err := cluster.Recover(ctx, possible); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Recovered %s. Follow the repair with larch status, and take stock of the keys at risk.\n", plural(len(possible), "range"))
	}
	if left := len(plan) - len(possible); left > 0 {
		return fmt.Errorf("%s cannot be recovered without the missing nodes", plural(left, "range"))
	}
	return nil
}

func printPlan(plan []adminclient.Remedy) {
	if len(plan) == 0 {
		fmt.Println("No range has lost its majority or is waiting for an absent member after a reboot. There is nothing to recover.")
	}
	for _, r := range plan {
		var nodes []string
		for _, id := range r.On {
			nodes = append(nodes, nodeName(id))
		}
		remedy := map[adminclient.Action]string{
			adminclient.Reform:      "make " + strings.Join(nodes, ", ") + " its only member, then rebuild the others",
			adminclient.StopWaiting: "stop waiting on " + strings.Join(nodes, ", "),
			adminclient.Nothing:     "none",
		}[r.Action]
		fmt.Printf("%s\n  state:  %s\n  remedy: %s\n  risk:   %s\n", r.Name(), r.Why, remedy, r.Risk)
	}
}

func confirm(ctx context.Context, ranges int) bool {
	fmt.Fprintf(os.Stderr, "\nThis may lose acknowledged writes in %s. Go on only if the missing nodes\n"+
		"will never return with their data. Type %q to go on: ", plural(ranges, "range"), confirmation)
	answer := make(chan string, 1)
	go func() {
		line, err := bufio.NewReader(os.Stdin).ReadString('\n')
		if err != nil {
			fmt.Fprintln(os.Stderr) // nobody pressed Enter
		}
		answer <- strings.TrimSpace(line)
	}()
	select {
	case line := <-answer:
		return line == confirmation
	case <-ctx.Done():
		return false
	}
}

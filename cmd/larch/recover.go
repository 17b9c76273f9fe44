package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/server/adminclient"
)

func init() {
	register(operating, "recover", "Show the ranges that cannot come back by themselves, and on confirmation bring them back.", &recoverCmd{})
}

const confirmation = "recover"

type recoverCmd struct {
	clusterFlags
	Range []uint64 `help:"Consider only these ranges." placeholder:"ID"`
	// DryRun shows what could be lost, at no risk. It is off since recover asks before it acts anyway: turn it on where
	// nobody is there to answer. There is no gain to measure. See journal/admin-verbs.md.
	DryRun bool `help:"Show the plan, and neither ask nor act." xor:"consent"`
	// Yes lets a script recover. It is off since writes may be lost, and a forgotten variable must not be able to give consent.
	// Turn it on once the plan has been read. There is no gain to measure. See journal/admin-verbs.md.
	Yes bool `help:"Act without asking. Acknowledged writes may be lost." xor:"consent" env:"-"`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	plan, err := cluster.PlanRecovery(ctx)
	if err != nil {
		return err
	}
	stuck := len(plan)
	plan = c.chosen(plan)
	if err := c.print(plan, func() { printPlan(stdout, plan, stuck) }); err != nil || c.DryRun {
		return err
	}
	// A range that comes back may bring others to light, which need the same decision.
	for possible := feasible(plan); len(possible) > 0; possible = feasible(plan) {
		if err := c.carryOut(ctx, cluster, possible); err != nil {
			return err
		}
		plan, err = cluster.PlanRecovery(ctx, possible...)
		if err != nil {
			return err
		}
		stuck = len(plan)
		plan = c.chosen(plan)
		if len(feasible(plan)) > 0 {
			out := map[bool]io.Writer{false: stdout, true: os.Stderr}[c.JSON] // the output is one document
			fmt.Fprintln(out, "\nThat has brought more ranges to light:")
			printPlan(out, plan, stuck)
		}
	}
	if len(plan) > 0 {
		return fmt.Errorf("%s cannot be recovered as things are; %s: %s", plural(len(plan), "range"), plan[0].Name(), plan[0].Risk)
	}
	return nil
}

func feasible(plan []adminclient.Remedy) []adminclient.Remedy {
	return slices.DeleteFunc(slices.Clone(plan), func(r adminclient.Remedy) bool { return r.Action == adminclient.Nothing })
}

func (c *recoverCmd) chosen(plan []adminclient.Remedy) []adminclient.Remedy {
	return slices.DeleteFunc(plan, func(r adminclient.Remedy) bool { return len(c.Range) > 0 && !slices.Contains(c.Range, uint64(r.Range)) })
}

func (c *recoverCmd) carryOut(ctx context.Context, cluster *adminclient.Client, plan []adminclient.Remedy) error {
	if !c.Yes && !confirm(ctx, len(plan)) {
		return errors.New("not confirmed, so nothing changed; --yes confirms without asking")
	}
	if err := cluster.Recover(ctx, plan); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Recovered %s. Follow the repair with larch status, and take stock of the keys at risk.\n", plural(len(plan), "range"))
	return nil
}

// printPlan shows the remedies that were chosen, of so many.
func printPlan(out io.Writer, plan []adminclient.Remedy, stuck int) {
	if stuck == 0 {
		fmt.Fprintln(out, "Every range has a leader. There is nothing to recover.")
	} else if stuck > len(plan) {
		fmt.Fprintf(out, "--range leaves out %s that cannot come back unaided.\n", plural(stuck-len(plan), "range"))
	}
	for _, r := range plan {
		remedy := map[adminclient.Action]string{
			adminclient.Reform:   "make " + nodeNames(r.On) + " its only member, then rebuild the others",
			adminclient.Carve:    "make ranges of those keys on " + nodeNames(r.On),
			adminclient.Recreate: "create it anew on " + nodeNames(r.On),
			adminclient.Nothing:  "none",
		}[r.Action]
		if len(r.Waiting) > 0 {
			remedy = "stop waiting on " + nodeNames(r.Waiting) + "; " + remedy
		}
		fmt.Fprintf(out, "%s\n  state:  %s\n  remedy: %s\n  risk:   %s\n", r.Name(), r.Why, remedy, r.Risk)
	}
}

func nodeNames(ids []keyspace.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, nodeName(id))
	}
	return strings.Join(names, ", ")
}

func confirm(ctx context.Context, ranges int) bool {
	fmt.Fprintf(os.Stderr, "\nThis may lose acknowledged writes in %s. Whatever only the missing nodes have\n"+
		"is given up, even if they return. Type %q to go on: ", plural(ranges, "range"), confirmation)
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

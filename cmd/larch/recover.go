package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/ops/adminclient"
	"github.com/larchkv/larch/internal/ops/cartmend"
)

func init() {
	register(operating, "recover", "Bring back the ranges that cannot come back by themselves, on confirmation.",
		&recoverCmd{})
}

// The words that confirm each remedy. That a machine is off is the one thing that Larch cannot check.
const (
	confirmExcuse  = "excuse"
	confirmLineage = "recover"
	confirmOff     = "they are off"
)

var errNothingChanged = errors.New("not confirmed, so nothing changed; --yes confirms without asking")

// Each switch is off since it stands for something that only the operator can know. None has a gain to measure, and no
// forgotten variable may turn one on. See journal/two-histories.md.
type recoverCmd struct {
	clusterFlags
	DryRun bool `help:"Show the plan, and neither ask nor act." xor:"consent,cancel"`
	Yes    bool `help:"Act without asking. Every machine that the plan names must be switched off." xor:"consent" env:"-"`

	Excuse     bool `help:"Only end a majority's waits. This loses nothing, and asks only if a node has changed machines." xor:"mode" env:"-"`
	Cancel     bool `help:"Let frozen nodes run again, as they were." xor:"mode,cancel" env:"-"`
	Restored   bool `help:"The folders are this cluster's own, moved or restored. It keeps its id." xor:"mode" env:"-"`
	NewCluster bool `help:"Make a separate cluster of the copied folders that --addr names." xor:"mode" env:"-"`

	Clones        bool `help:"With --new-cluster: the folders are clones of whole volumes." env:"-"`
	EmptyLostKeys bool `help:"Let keys that no answering node has begin again empty." env:"-"`
	KeepTokens    bool `help:"Keep the tokens, though the missing nodes may have revoked some." env:"-"`

	// Silence is shortened only by tests. A node that is paused for less than the default does not ask for news before
	// it serves.
	Silence time.Duration `help:"For how long a node must be silent before it is given up." hidden:"" env:"-"`
}

func (c *recoverCmd) Run(ctx context.Context) error {
	cluster := c.admin()
	defer cluster.Close()
	var rounds []proposalView
	run := recovery.Run{
		Cluster: cluster.Everyone(ctx, c.NewCluster),
		Options: recovery.Options{
			OnlyExcuse: c.Excuse, Restored: c.Restored, NewCluster: c.NewCluster, EmptyLostKeys: c.EmptyLostKeys,
			Clones: c.Clones, Silence: cmp.Or(c.Silence, directory.GiveUpAfter),
		},
		Say: func(progress string) { fmt.Fprintln(os.Stderr, progress) },
		Confirm: func(p *recovery.Proposal) bool {
			view := viewOf(p)
			view.print(c.commentary())
			mustAsk := !c.Excuse || len(p.MustBeOff) > 0
			if mustAsk && !c.Yes && !confirm(ctx, view) {
				return false
			}
			rounds = append(rounds, view)
			return true
		},
	}
	if !c.KeepTokens {
		run.Revoke = revoked
	}
	switch {
	case c.Cancel:
		return c.cancel(&run)
	case c.DryRun:
		return c.dryRun(&run)
	}

	err := run.Recover()
	if errors.Is(err, recovery.ErrNotConfirmed) && len(rounds) == 0 {
		return errNothingChanged
	} else if errors.Is(err, context.Canceled) && len(rounds) > 0 {
		return fmt.Errorf("%w. The recovery is not finished until larch recover succeeds", err)
	} else if errors.As(err, new(*recovery.LeftOutError)) {
		return errors.Join(c.conclude(ctx, run.Outcome, rounds), err) // the lost carts are listed all the same
	} else if err != nil {
		return err
	}
	return c.conclude(ctx, run.Outcome, rounds)
}

// conclude ends a run after which every key is served.
func (c *recoverCmd) conclude(ctx context.Context, outcome recovery.Head, rounds []proposalView) error {
	if err := c.mendAfter(ctx, outcome); err != nil {
		return err
	}
	return c.print(append([]proposalView{}, rounds...), func() { printOutcome(rounds) })
}

// revoked is recovery.Options.Revoke.
func revoked(rec command.Record) (value string, isToken bool) {
	_, isValid := auth.Describe(rec.Value)
	return auth.Revoked(rec.Value), isValid && strings.HasPrefix(rec.Name, auth.RecordPrefix)
}

// mendAfter awaits the mend of the carts and says what it has done, if any recovery may have lost writes. That need not
// be this run's, since an earlier one may have been interrupted before it came here.
//
// A node of an earlier release does not mend by itself. Beside one, and for a recovery that such a release has
// begun, this command does the work and records its end.
func (c *recoverCmd) mendAfter(ctx context.Context, outcome recovery.Head) error {
	if c.Excuse || outcome.Lineage == 0 {
		return nil
	}
	cluster := c.admin()
	defer cluster.Close()
	cluster.Pin(outcome.Cluster)
	status, err := cluster.Status(ctx)
	if err != nil {
		return err
	}
	mendsByItself := !slices.ContainsFunc(status.Nodes, func(n adminclient.NodeStatus) bool {
		return n.Live && n.Format < formats.V12.Number()
	})
	var report adminclient.MendReport
	if mendsByItself {
		if report, err = awaitMend(ctx, cluster); err != nil {
			return err
		}
	}
	mendErr := cartmend.RunAfter(ctx, cluster, report, c.commentary())
	warnOfUnlistedCarts(c.commentary(), status.Nodes)
	err = errors.Join(mendErr, c.listImportsAtRisk(ctx, outcome))
	if err != nil || status.Format < formats.V11.Number() { // which records no unfinished recovery
		return err
	}
	return cluster.FinishRecovery(ctx, outcome.Lineage)
}

// awaitMend says what the command is waiting for, if that takes long.
func awaitMend(ctx context.Context, cluster *adminclient.Client) (adminclient.MendReport, error) {
	const quietWait = 5 * time.Second
	notice := time.AfterFunc(quietWait, func() {
		fmt.Fprintln(os.Stderr, "Waiting for the cluster to mend its carts. It goes on with that if this command is ended.")
	})
	defer notice.Stop()
	return cluster.AwaitMend(ctx)
}

// warnOfUnlistedCarts names the nodes whose builds cannot say which sales a cart's record has lost. The audit takes
// their silence for agreement, so its list may lack any cart whose record or keys they lead.
func warnOfUnlistedCarts(out io.Writer, nodes []adminclient.NodeStatus) {
	var earlier []keyspace.NodeID
	for _, n := range nodes {
		if n.Live && n.Format < formats.V11.Number() {
			earlier = append(earlier, n.ID)
		}
	}
	if len(earlier) > 0 {
		fmt.Fprintf(out, "Carts that are sold only in part may not have been listed, since an earlier release runs on %s. "+
			"Upgrade those nodes, and run larch recover again within 15 minutes of the recovery.\n", recovery.Names(earlier))
	}
}

// commentary is where a proposal is shown. With --json, the standard output is one document.
func (c *recoverCmd) commentary() io.Writer {
	if c.JSON {
		return os.Stderr
	}
	return stdout
}

func (c *recoverCmd) dryRun(run *recovery.Run) error {
	p, err := run.Propose()
	if err != nil {
		return err
	}
	if p.Idle() && p.Obstacle == nil {
		return c.print([]proposalView{}, func() { printOutcome(nil) })
	}
	view := viewOf(p)
	return c.print([]proposalView{view}, func() { view.print(stdout) })
}

func (c *recoverCmd) cancel(run *recovery.Run) error {
	thawed, err := run.Cancel()
	if errors.Is(err, recovery.ErrNotConfirmed) {
		return errNothingChanged
	} else if err != nil {
		return err
	}
	return c.print(map[string]any{"thawed": append([]keyspace.NodeID{}, thawed...)}, func() {
		fmt.Fprintf(stdout, "Thawed %s.\n", cmp.Or(recovery.Names(thawed), "no node"))
	})
}

// proposalView is a recovery.Proposal, for people and for --json.
type proposalView struct {
	Action    string            `json:"action"` // excuse, lineage, finish, freeze, thaw or none
	Nodes     []keyspace.NodeID `json:"nodes"`  // that the action excuses, goes on with, finishes on, freezes or thaws
	Ranges    int               `json:"ranges"` // whose waits end, or that are kept as they are
	Cluster   string            `json:"new_cluster,omitempty"`
	GivenUp   []givenUpView     `json:"given_up,omitempty"`
	Founded   []foundedView     `json:"founded,omitempty"`
	Damaged   []damagedView     `json:"damaged,omitempty"`
	Obstacle  string            `json:"obstacle,omitempty"`
	MayRemain string            `json:"may_remain,omitempty"`

	MustBeOff     []machineView `json:"must_be_off,omitempty"`
	Strays        []givenUpView `json:"strays,omitempty"` // that were given up earlier, and are running
	RevokesTokens bool          `json:"revokes_tokens,omitempty"`
}

type givenUpView struct {
	ID   keyspace.NodeID `json:"id"`
	Addr string          `json:"addr"`
}

type machineView struct {
	Node keyspace.NodeID `json:"node"`
	Role string          `json:"role"` // silent, original or former
	Name string          `json:"name"` // empty if that is not known
}

const silentMachine, originalMachine, formerMachine = "silent", "original", "former"

// describe says which machine this is, and what is lost if it is not off.
func (m machineView) describe() string {
	switch m.Role {
	case originalMachine:
		return fmt.Sprintf("the original of n%d's folder, on %s. n%[1]d goes on from a copy, so whatever the original "+
			"has confirmed since the copying is lost, and so is whatever it confirms if it runs again.",
			m.Node, cmp.Or(m.Name, "the machine from which it was copied"))
	case formerMachine:
		return fmt.Sprintf("the machine that n%d has left, %s. If n%[1]d starts there again before that machine has "+
			"rebooted, it can make a majority with the absent nodes, and writes confirmed from now on can be lost.",
			m.Node, cmp.Or(m.Name, "on which it ran before its present one"))
	}
	return fmt.Sprintf("n%d at %s. If it is only cut off, or starts again on its folder, it can serve counts that "+
		"differ from these nodes', and the writes that it confirms are lost.", m.Node, m.Name)
}

type damagedView struct {
	Node  keyspace.NodeID `json:"node"`
	Start string          `json:"start"`
	End   string          `json:"end"`
}

type foundedView struct {
	Directory bool              `json:"directory,omitempty"`
	Start     string            `json:"start"`
	End       string            `json:"end"`
	On        []keyspace.NodeID `json:"on"`
	KeptIndex uint64            `json:"kept_index"` // the end of the log that it goes on from
	Loss      string            `json:"loss"`
	// BeyondMend says that it may lose sales which no list of lost carts can name.
	BeyondMend bool `json:"beyond_mend,omitempty"`
}

const noLoss, laterWrites, everything = "none", "later writes", "everything"

func viewOf(p *recovery.Proposal) proposalView {
	v := proposalView{Action: "none", Nodes: []keyspace.NodeID{}}
	if p.Obstacle != nil {
		v.Obstacle = p.Obstacle.Error()
	}
	if p.MayRemain != nil {
		v.MayRemain = p.MayRemain.Error()
	}
	roles := map[recovery.Role]string{
		recovery.Silent: silentMachine, recovery.Original: originalMachine, recovery.Former: formerMachine,
	}
	for _, m := range p.MustBeOff {
		v.MustBeOff = append(v.MustBeOff, machineView{m.Node, roles[m.Role], m.Name})
	}
	switch {
	case len(p.Thawed) > 0:
		v.Action, v.Nodes = "thaw", p.Thawed
	case len(p.Strays) > 0:
		v.Action = "freeze"
		for _, r := range p.Strays {
			v.Nodes, v.Strays = append(v.Nodes, r.ID), append(v.Strays, givenUpView{r.ID, r.Addr})
		}
	case len(p.Unfinished) > 0:
		v.Action, v.Nodes = "finish", p.Unfinished
	case len(p.Excuses) > 0:
		nodes, ranges := map[keyspace.NodeID]bool{}, map[keyspace.RangeID]bool{}
		for _, e := range p.Excuses {
			nodes[e.Node], ranges[e.Range] = true, true
		}
		v.Action, v.Nodes, v.Ranges = "excuse", slices.Sorted(maps.Keys(nodes)), len(ranges)
	case p.Plan != nil:
		v.Action, v.Ranges = "lineage", len(p.Plan.Kept)
		v.takePlan(p)
	}
	return v
}

func (v *proposalView) takePlan(p *recovery.Proposal) {
	v.RevokesTokens = p.RevokesTokens
	if p.Separate {
		v.Cluster = fmt.Sprintf("%x", p.Plan.Cluster)
	}
	for _, s := range p.Plan.Survivors {
		v.Nodes = append(v.Nodes, s.Node)
	}
	for _, n := range p.GivenUp {
		v.GivenUp = append(v.GivenUp, givenUpView{n.ID, n.Addr})
	}
	for _, d := range p.Damaged {
		v.Damaged = append(v.Damaged, damagedView{d.Node, d.Range.Start, d.Range.End})
	}
	losses := map[recovery.Loss]string{
		recovery.NoLoss: noLoss, recovery.LaterWrites: laterWrites, recovery.Everything: everything,
	}
	for _, f := range p.Plan.Founded {
		view := foundedView{
			Directory: f.Range.IsDirectory(), Start: f.Range.Start, End: f.Range.End,
			KeptIndex: f.Index, Loss: losses[f.Loss],
			BeyondMend: !f.Range.IsDirectory() && slices.Contains(p.BeyondMend, f.Range.Span),
		}
		for _, m := range f.Range.Members {
			view.On = append(view.On, m.Node)
		}
		v.Founded = append(v.Founded, view)
	}
}

func (v proposalView) print(out io.Writer) {
	nodes := recovery.Names(v.Nodes)
	switch v.Action {
	case "thaw":
		fmt.Fprintf(out, "A larch recover has gone on without %s, which will run again on the data from before it.\n"+
			"Whatever the recovered cluster has confirmed is not in that data.\n", nodes)
	case "freeze":
		for _, n := range v.Strays {
			fmt.Fprintf(out, "Still running: n%d at %s, which an earlier larch recover gave up\n", n.ID, n.Addr)
		}
		fmt.Fprintln(out, "These nodes will be frozen. Their folders are kept, but the cluster lacks whatever they "+
			"have confirmed.\nIf they are the side that you want, do not go on: stop the other side.")
	case "finish":
		fmt.Fprintf(out, "An earlier larch recover was interrupted. Its plan will be carried out on %s too.\n", nodes)
	case "excuse":
		fmt.Fprintf(out, "A majority is waiting for %s in %s, and will go on without those replicas.\n"+
			"Every acknowledged write is on that majority's disks, so none is lost.\n"+
			"(If a disk has just been restored from a snapshot, run larch recover --restored instead.)\n",
			nodes, plural(v.Ranges, "range"))
	case "lineage":
		v.printPlan(out)
	}
	for _, m := range v.MustBeOff {
		fmt.Fprintln(out, "Must be off:", m.describe())
	}
	if v.MayRemain != "" {
		fmt.Fprintln(out, "Other ranges have no majority yet. The excuse may bring them back; if not, the next round says so.")
	}
	if v.Obstacle != "" {
		fmt.Fprintf(out, "This cannot be mended now: %s.\n", v.Obstacle)
	}
}

func (v proposalView) printPlan(out io.Writer) {
	fmt.Fprintf(out, "The cluster will restart and go on with %s.\n", recovery.Names(v.Nodes))
	if v.Cluster != "" {
		fmt.Fprintf(out, "Their folders are taken for copies, so it will be a separate cluster, %s.\n"+
			"If they are the cluster itself, moved or restored, use --restored to keep its id.\n", v.Cluster)
	}
	for _, n := range v.GivenUp {
		fmt.Fprintf(out, "Given up: n%d at %s\n", n.ID, n.Addr)
	}
	for _, d := range v.Damaged {
		fmt.Fprintf(out, "Damaged: n%d's replica of keys %v is passed over, and erased\n",
			d.Node, keyspace.Span{Start: d.Start, End: d.End})
	}
	whole := v.Ranges
	for _, f := range v.Founded {
		switch keys := (keyspace.Span{Start: f.Start, End: f.End}); {
		case f.Directory && f.Loss != noLoss:
			fmt.Fprintln(out, "At risk: the directory's latest changes, such as to tokens")
		case f.Directory:
		case f.Loss == laterWrites:
			fmt.Fprintf(out, "At risk: keys %v go on from index %d on %s; any later writes are lost\n",
				keys, f.KeptIndex, recovery.Names(f.On))
			if f.BeyondMend {
				fmt.Fprintln(out, "  That replica may be behind by longer than ids are remembered. "+
					"A cart or a transfer of that time can be left half done, and not be listed.")
			}
		case f.Loss == everything:
			fmt.Fprintf(out, "Lost: keys %v have no replica left, and begin again empty; "+
				"if a disk is only unmounted, mount it instead\n", keys)
		default:
			whole++
		}
	}
	if v.RevokesTokens {
		fmt.Fprintln(out, "Revoked: every token, since a revocation may be lost; clients will need new ones. "+
			"If you know that none is lost, add --keep-tokens.")
	}
	if whole > 0 {
		fmt.Fprintf(out, "Nothing is lost in %s.\n", plural(whole, "range"))
	}
}

func printOutcome(rounds []proposalView) {
	if len(rounds) == 0 {
		fmt.Fprintln(stdout, "Every range has a leader. There is nothing to recover.")
		return
	}
	fmt.Fprintln(stdout, "Recovered. Every range has a leader; follow the repair with larch status.")
	for _, v := range rounds {
		if slices.ContainsFunc(v.Founded, func(f foundedView) bool { return f.Loss != noLoss }) {
			fmt.Fprintln(stdout, "Take stock of the keys at risk, and read larch token list.")
		}
		if slices.ContainsFunc(v.Founded, func(f foundedView) bool { return f.BeyondMend }) {
			fmt.Fprintln(stdout, "The list of lost carts may be incomplete, since some keys may have gone back by over an "+
				"id window. Compare their orders and transfers with your own records.")
		}
		if v.RevokesTokens {
			fmt.Fprintln(stdout, "Every token has been revoked. Make new ones with larch token create.")
		}
		if v.givesUpFolders() {
			fmt.Fprintln(stdout, "Move away the data of the folders that were given up, before any node starts there again. "+
				"It may be the only copy of the writes at risk.")
		}
	}
}

// givesUpFolders reports whether some folders could go on serving under the cluster's id.
func (v proposalView) givesUpFolders() bool {
	return v.Action == "freeze" || v.Action == "lineage" && len(v.MustBeOff) > 0
}

func confirm(ctx context.Context, v proposalView) bool {
	switch {
	case len(v.MustBeOff) > 0:
		fmt.Fprintln(os.Stderr, "\nLarch cannot tell a machine that is off from one behind a network partition.\n"+
			"Switch off what is named above, and start no node there until its data folder has been emptied.")
		return confirmWord(ctx, confirmOff)
	case v.Action == "excuse":
		return confirmWord(ctx, confirmExcuse)
	}
	return confirmWord(ctx, confirmLineage)
}

// confirmWord asks the operator to type a word, and reports whether that was the answer.
func confirmWord(ctx context.Context, word string) bool {
	fmt.Fprintf(os.Stderr, "\nType %q to go on: ", word)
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
		return line == word
	case <-ctx.Done():
		return false
	}
}

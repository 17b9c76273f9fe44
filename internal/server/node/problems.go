package node

import (
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/health"
	"github.com/larchkv/larch/internal/base/sched"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/server/problem"
)

// watchProblems begins to look for every reason that this node may have to refuse or slow a command.
// Each check becomes a sentence in larch status and the console, and a series of larch_problem.
// The troubles of ranges need several nodes' word, and are worked out by package adminclient.
func (n *node) watchProblems(m *core.Member) {
	n.problems.Add(diskChecks(m)...)
	n.problems.Add(n.loadChecks(m)...)
	n.problems.Add(slowChecks(m)...)
	n.problems.Add(linkCheck(m), cutOffCheck(m), historyCheck(m), n.tokensCheck(), recoveryCheck(m))
	sched.Every(n.runtime, problem.Period, func() { n.problems.Look(n.runtime.Now()) })
}

func diskChecks(m *core.Member) []problem.Check {
	return []problem.Check{{
		Kind:    "disk-full",
		Why:     "the disk is nearly full, so a range that has no majority with disk space elsewhere takes only deletes and the ends of holds",
		Advice:  "delete keys, move the data folder's aside/ to another disk, shorten the id window, grow the disk or add nodes",
		Present: func() bool { return m.Host.Health().Full },
	}, {
		Kind:    "disk-stalled",
		Why:     "the disk has stalled, so commands wait until other nodes lead their ranges",
		Advice:  "find what holds the disk up, or drain the node and replace it",
		Present: func() bool { return m.Host.Stats().Overdue },
	}, {
		Kind:    "compaction-behind",
		Why:     "the store is far behind with compacting, so bulk loads are held back and reads from disk are slow",
		Advice:  "load more slowly, or give the node more cores or a faster disk",
		Lasting: 5 * time.Second,
		Present: func() bool { return m.Host.Stats().CompactionBehind },
	}, {
		Kind:    "log-behind",
		Why:     "the log cannot be written or trimmed as fast as it grows, so writes are held back",
		Advice:  "write less, or give the node a faster disk",
		Lasting: 2 * time.Second,
		Present: func() bool { return m.Host.Stats().LogBehind },
	}}
}

func linkCheck(m *core.Member) problem.Check {
	return problem.Check{
		Kind:    "dead-link",
		Why:     "commands take a detour, and leaderships go elsewhere, since other nodes reach a node that this one cannot",
		Advice:  "check the firewall and the route between the two, in both directions",
		Lasting: 2 * time.Second,
		Present: func() bool { return len(m.Relay.DeadLinks()) > 0 },
		Detail: func() (links string) {
			for _, node := range m.Relay.DeadLinks() {
				links += fmt.Sprintf(" (the link from n%d to n%d is dead)", m.Node, node)
			}
			return links
		},
	}
}

func cutOffCheck(m *core.Member) problem.Check {
	return problem.Check{
		Kind:    "cut-off",
		Why:     "too few of the nodes that this one works with can be heard for a majority, so it refuses the commands that need them",
		Advice:  "start them if they are down; otherwise check this node's firewall and routes, and send its clients to another",
		Lasting: 3 * time.Second,
		Present: m.CutOff,
	}
}

func recoveryCheck(m *core.Member) problem.Check {
	return problem.Check{
		Kind: "recovery-unfinished",
		Why:  "keys may lack sales that their carts have made, since the mend after larch recover has not finished",
		Advice: "it ends by itself if every range has a leader; stock-takes, part sales, exports and backups wait. " +
			"If an earlier release began it, run larch recover again, and then take stock",
		Present: m.Directory.RecoveryIsUnfinished,
	}
}

func (n *node) tokensCheck() problem.Check {
	return problem.Check{
		Kind:    "tokens-unsure",
		Why:     "every token is refused, since the directory has not said which are revoked",
		Advice:  "bring back the directory's majority, and meanwhile send this node's clients to another",
		Lasting: 5 * time.Second, // every node begins so
		Present: func() bool { return !n.tokens.sure() },
	}
}

func slowChecks(m *core.Member) []problem.Check {
	check := func(cause health.Slowness, why, advice string) problem.Check {
		return problem.Check{
			Kind: "slow-" + string(cause), Why: why + ", so it leaves leading to the others", Advice: advice,
			Present: func() bool { return m.Host.Health().Slow == cause },
		}
	}
	return []problem.Check{
		check(health.CPU, "the node is slow for want of processor time", "look for other processes, a CPU limit or stolen time on its machine"),
		check(health.Network, "the node's answers reach its neighbours late", "check its network link, and what else runs on its machine"),
		check(health.Disk, "the node's disk is much slower than its neighbours'", "find what else uses the disk, or drain the node and replace it"),
		{
			Kind:    "starved",
			Why:     "the node is kept from running for much of the time, which slows every range that needs it for a majority",
			Advice:  "look for other processes, a CPU limit or stolen time on its machine",
			Lasting: 3 * time.Second, // longer than one pause is remembered
			Present: func() bool { own := m.Host.Health(); return own.Starved && own.Slow == "" },
		},
	}
}

func (n *node) loadChecks(m *core.Member) []problem.Check {
	return []problem.Check{{
		Kind:    "overloaded",
		Why:     "more commands arrive than can be served, so some are refused",
		Advice:  "send fewer or add nodes, unless the console shows one hot key, which no node can share",
		Lasting: problem.Period, // clients answer a few refusals with many of their own
		Present: problem.Rising(func() uint64 { return m.Host.Refused(command.Overloaded) }),
	}, {
		Kind:    "apply-behind",
		Why:     "committed writes are far ahead of being applied, so new ones are held back",
		Advice:  "give the node more cores or --memory, or add nodes",
		Lasting: 2 * time.Second,
		Present: func() bool { return m.Host.Stats().ApplyBehind },
	}, {
		Kind:    "memory",
		Why:     "the memory for requests and replies is used up, so large ones wait their turn",
		Advice:  "have fewer large values in flight, or give the node more --memory",
		Lasting: 2 * time.Second,
		Present: func() bool { return n.budget.Waiting() > 0 },
	}, {
		Kind:    "connections",
		Why:     "the limit on clients' connections is reached, so new ones are closed",
		Advice:  "use fewer connections, or raise --memory and the limit on open files",
		Present: problem.Rising(func() uint64 { return n.redis.TurnedAway() + n.port.TurnedAway() }),
	}}
}

func historyCheck(m *core.Member) problem.Check {
	return problem.Check{
		Kind:   "other-history",
		Why:    "a data folder is an old one or has run in a cluster of clones, so this node does not talk to ",
		Detail: func() string { return recovery.Names(m.Directory.Disputes()) },
		Advice: "the node that is outnumbered is rebuilt once every range is served without it; " +
			"if this lasts, stop the wrong one, and start it on its own folder or an empty one",
		Present: func() bool { return len(m.Directory.Disputes()) > 0 },
	}
}

package node

import (
	"time"

	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/core"
	"github.com/larchkv/larch/internal/server/problem"
)

// gauges are the series that are read off a member when Prometheus asks, and cost nothing in between.
type gauges struct {
	node   *node
	member *core.Member
}

// Describe leaves the collector unchecked, so that each series is spelled out only once.
func (gauges) Describe(chan<- *prometheus.Desc) {}

func (g gauges) Collect(series chan<- prometheus.Metric) {
	out := scrape(series)
	out.gauge("ready", "Whether /readyz succeeds.", one(g.node.unready() == nil))
	b := g.node.budget
	out.gauge("budget_used_bytes", "Memory that is claimed for requests and replies.", int64(b.Used()))
	out.gauge("budget_bytes", "Memory that can be claimed for requests and replies.", int64(b.Limit()))
	out.gauge("budget_waiting", "Large requests and replies that wait for memory.", int64(b.Waiting()))
	out.seconds("link_beat_seconds", "Time between a busy link's writes to another node, or zero.", g.node.linkPace.Load().Beat())
	out.seconds("round_period_seconds", "Time between rounds, or zero while there is CPU to spare.", g.member.Rounds.Period())
	g.problems(out)
	g.host(out)
	g.ids(out)
	g.replicas(out)
	g.carts(out)
	g.backup(out)
	g.formats(out)
	g.refusedWrites(out)
	g.neighbours(out)
}

func (g gauges) problems(out scrape) {
	desc := prometheus.NewDesc("larch_problem", "Whether this node refuses or slows commands for a reason, which larch status explains.", []string{"kind"}, nil)
	g.node.problems.Each(func(c problem.Check, listed bool) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(one(listed)), c.Kind)
	})
}

func (g gauges) host(out scrape) {
	host := g.member.Host
	h := host.Stats()
	out.gauge("replicas", "Replicas on this node.", int64(h.Replicas))
	out.gauge("leaders", "Ranges that this node leads.", int64(h.Leaders))
	out.gauge("leading_capacity_millicores", "The capacity in proportion to which this node leads; less than its cores if it has been pressed.",
		int64(1000*g.member.Governor.Outcome().Capacity))
	out.gauge("apply_backlog_bytes", "Entries that wait for an apply worker.", h.ApplyBacklogBytes)
	out.gauge("calls_under_way", "Requests that this node has admitted and not yet answered.", h.Calls)
	out.seconds("queue_delay_seconds", "How long a task waits for the step, apply and fetch workers together, while the node is busy.", h.QueueDelay)
	out.gauge("snapshots_receiving", "Snapshots on their way to this node.", int64(h.SnapshotsIn))
	out.gauge("log_bytes", "Size of the Raft log on disk.", h.LogBytes)
	out.gauge("log_budget_bytes", "Size beyond which the log is trimmed whoever needs it.", g.node.cfg.Host.LogBytes)
	out.gauge("state_bytes", "Size of the state store on disk.", h.StateBytes)
	out.gauge("disk_free_bytes", "Free space on the data folder's file system.", h.DiskFreeBytes)
	out.gauge("disk_size_bytes", "Size of the data folder's file system.", h.DiskBytes)
	out.gauge("disk_full", "Whether the disk is down to its reserve.", one(h.Full))
	out.gauge("disk_stalled", "Whether a sync of the log is overdue.", one(h.Overdue))

	out.gauge("memory_budget_bytes", "The node's --memory.", g.node.cfg.Host.MemoryBytes)
	out.gauge("machine_memory_bytes", "Memory of the machine, or of the node's container.", MachineMemory())
	out.gauge("buffer_pool_bytes", "Memory that holds pages of the files in which keys are looked up.", h.BufferPoolBytes)
	const lookups = "Searches of saved data, for reads and for writes, by whether they had to read a file."
	out.counter("lookups_total", lookups, "outcome", "cached", max(h.Lookups, h.PageReads)-h.PageReads)
	out.counter("lookups_total", lookups, "outcome", "store", h.PageReads)

	out.total("disk_reads_total", "Reads of the store that the page cache could not serve, those of compactions included.", h.DiskReads)
	out.total("disk_written_bytes_total", "Bytes written to the files of the data folder.", g.node.disk.WrittenBytes())

	const served = "Commands that reached this node as their range's leader."
	out.counter("commands_total", served, "kind", "read", h.Reads)
	out.counter("commands_total", served, "kind", "write", h.Writes)
	for _, why := range []command.Status{command.Unavailable, command.Overloaded, command.DiskFull} {
		reason := strings.ReplaceAll(why.String(), " ", "-")
		out.counter("refusals_total", "Requests that this node's replicas turned away.", "reason", reason, host.Refused(why))
	}
}

func (g gauges) replicas(out scrape) {
	var leaderless, recovering, short, holds, lag int64
	wanted := g.member.Directory.Fleet().Replicas
	for _, r := range g.member.Host.Replicas() {
		// A leader without a majority in reach is no leader.
		leaderless += one(r.Leader == 0 || r.Leader == g.member.Node && !r.Leading)
		recovering += one(r.Recovering)
		lag = max(lag, int64(r.Committed)-int64(r.Applied)-r.AwaitingSave)
		if r.Leading {
			well := 1
			for _, f := range r.Followers {
				if m, _ := r.Range.On(f.Node); f.Current && !f.Lost && !m.Learner {
					well++
				}
			}
			short += one(well < wanted)
			holds += int64(r.Holds)
		}
	}
	out.gauge("replicas_leaderless", "Replicas here that know of no working leader.", leaderless)
	out.gauge("replicas_recovering", "Replicas here that may not vote until their disk is proven current.", recovering)
	out.gauge("ranges_under_replicated", "Ranges led here with fewer current voters than they should have.", short)
	out.gauge("apply_lag_entries", "The most that a replica here has committed and has yet to execute.", lag)
	out.gauge("holds", "Live holds and open carts in the ranges led here.", holds)
}

func (g gauges) refusedWrites(out scrape) {
	byCode := map[string]uint64{}
	g.member.Host.Refusals().AddTo(byCode)
	g.member.Carts.Refusals.AddTo(byCode)
	for code, count := range byCode {
		out.counter("writes_refused_total", "Writes that the ranges led here gave a definite no.", "code", code, count)
	}
}

func (g gauges) carts(out scrape) {
	s := g.member.Carts.Stats()
	out.gauge("carts_open", "Open carts in the ranges led here.", s.OpenCarts)
	out.gauge("cart_lines_owed", "Lines to which the carts of the ranges led here owe a write.", s.OwedLines)
	out.gauge("keys_short", "Stock records with a shortfall in the ranges led here.", s.ShortKeys)
	history := g.member.Host.History()
	out.gauge("history_bytes", "Disk space of the histories of this node's ranges.", history.Bytes())
	out.gauge("history_window_seconds", "The shortest history that this node, or a range that it leads, has room for.",
		int64(history.ShortestWindow().Seconds()))
	out.gauge("history_kept_seconds", "How far back the history is complete in every range led here.",
		int64(history.Kept().Seconds()))
}

func (g gauges) neighbours(out scrape) {
	var silent int64
	fleet := g.member.Directory.Fleet()
	for id, n := range g.member.Liveness.All() {
		entry, _ := fleet.Node(id)
		silent += one(!n.Live && entry.State != directory.Removed)
	}
	out.gauge("neighbours_silent", "Nodes that this one works with and cannot reach.", silent)
	messages, connections := g.node.network.Usage()
	out.gauge("peer_connections", "Connections that this node has dialled to others.", int64(connections))
	out.counter("peer_messages_total", "Messages for other nodes.", "direction", "sent", messages)
}

type scrape chan<- prometheus.Metric

func (s scrape) gauge(name, help string, value int64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("larch_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func (s scrape) seconds(name, help string, d time.Duration) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("larch_"+name, help, nil, nil), prometheus.GaugeValue, d.Seconds())
}

func (s scrape) counter(name, help, label, labelValue string, value uint64) {
	desc := prometheus.NewDesc("larch_"+name, help, []string{label}, nil)
	s <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value), labelValue)
}

func (s scrape) total(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("larch_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func one(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/server/node"
	"github.com/larchkv/larch/internal/sys/stderr"
)

func init() { register(running, "start", "Run one node.", &startCmd{}) }

type startCmd struct {
	Data      string    `help:"Folder for the node's data; created if need be." required:"" placeholder:"DIR"`
	Listen    string    `help:"Address for other nodes, Go and gRPC clients, and the larch command." default:"127.0.0.1:7400"`
	Resp      string    `help:"Address for Redis clients." default:"127.0.0.1:7401"`
	HTTP      string    `help:"Address for the console, health probes, metrics and profiles." default:"127.0.0.1:7402" name:"http"`
	Advertise string    `help:"Address at which others reach --listen, if it differs." placeholder:"HOST:PORT"`
	Join      addresses `help:"Nodes to ask for admission to their cluster." placeholder:"HOST:PORT" empty:"variable"`
	// ClusterID keeps a new node out of another cluster that a wrong --join names. It is off since the id exists only
	// after larch init: set it from then on. There is no gain to measure. See journal/bugs/stranger-answers-first.md.
	ClusterID clusterID `help:"Refuse to belong to any cluster but this one. larch status shows the id." name:"cluster-id" placeholder:"ID" empty:"variable"`
	Zone      string    `help:"Failure zone; a range's replicas are spread over zones." placeholder:"NAME" empty:"variable"`
	Region    string    `help:"Region that the node is in, such as a data centre. Zones are within regions." placeholder:"NAME" empty:"variable"`
	Memory    byteSize  `help:"Memory budget, such as 8GiB. The default is a quarter of the machine's." placeholder:"SIZE"`
	Cores     int       `help:"Cores to use, or by default all. A node uses at most one for each 128MiB of --memory, or two." placeholder:"N"`
	// Certs keeps strangers out. It is off so that a node on loopback needs no set-up: set it on any other address. It cost nothing
	// that could be measured: 9.0 µs a command against 9.7 without, at 300,000 a second, tokens aside. See journal/security.md.
	Certs string `help:"Folder made by 'larch cert node'. Every port then uses TLS, and clients need tokens." placeholder:"DIR" empty:"variable"`
	// Insecure saves making certificates and tokens, and by those figures no CPU. It is off since whoever reaches a port can then
	// change any count. Turn it on only for trials, on a network that nobody else can reach. See journal/security.md.
	Insecure bool   `help:"Serve off loopback without TLS or tokens."`
	Marks    string `help:"Folder for the proof that the disk is current. It should outlive the process, and not a reboot. The default is in /dev/shm." placeholder:"DIR"`
	lendFlags
	// Moved lets a node move by a copy of its files. It is off since a stray copy would otherwise take its original's
	// place, and a forgotten variable must not turn it on. Give it for one start. There is no gain to measure. See
	// journal/two-histories.md.
	Moved bool `help:"The node has moved here on a copy of its folder, or has left its mounted disk. Never start the original again. With one replica, a copy needs larch recover instead." env:"-"`
	policyFlags

	// NoFastPath leaves all replication to the Raft library, which others have tested too. It is off since the fast
	// paths save CPU: a fifth, even before they served many ranges together. Turn it on to rule them out as the cause
	// of a fault. See journal/without-raft.md.
	NoFastPath bool `help:"Replicate through the Raft library alone. It costs CPU, and changes no answer."`

	LogLevel slog.Level `help:"Least level to log: debug, info, warn or error." default:"info"`
	// LogJSON lets a collector parse the log: turn it on where one does. It is off since people read text more easily.
	// Nothing was measured, and the journal has no entry on it.
	LogJSON bool `help:"Log in JSON." name:"log-json"`

	// Tune makes rare events common. It is off since no value but the default is meant for a server: use it in tests, and to
	// reproduce a fault. Its gain was not measured. journal/separate-machines.md has runs with it.
	Tune map[string]string `help:"Set an internal size or period, for tests." hidden:"" placeholder:"NAME=VALUE"`

	warnings warnings
}

// lastFlagWins lets a wrapper put its defaults in front of the flags that it passes on.
func (*startCmd) lastFlagWins() {}

func (c *startCmd) logLater(found warnings) { c.warnings = found }

// policyFlags should be the same on every node of a cluster.
type policyFlags struct {
	IDWindow     time.Duration `help:"The id window of a cluster that is initialized without one. larch config changes it later." default:"24h" name:"id-window"`
	SplitSize    byteSize      `help:"A range larger than this is split." default:"128MiB"`
	ReplaceAfter time.Duration `help:"A node absent for this long has its replicas rebuilt elsewhere." default:"10m"`
	// PlainCounters lets a program that was written for Redis keep its INCRs. It is off since libraries resend a command
	// whose reply was lost, and one without an id then counts twice. Turn it on where a count may be approximate, or
	// every client has its retries turned off. It has no effect on speed. See journal/the-redis-port-stops-guessing.md.
	PlainCounters bool `help:"Allow INCR, DECR, INCRBY and DECRBY on the Redis port. One that a library resends counts twice."`
}

// args returns the flags that give another process the same policy.
func (p policyFlags) args() []string {
	args := []string{
		"--id-window", p.IDWindow.String(), "--split-size", strconv.FormatInt(int64(p.SplitSize), 10),
		"--replace-after", p.ReplaceAfter.String(),
	}
	if p.PlainCounters {
		args = append(args, "--plain-counters")
	}
	return args
}

func (p policyFlags) validate() error {
	switch {
	case p.IDWindow < ticks.MinWindow:
		return fmt.Errorf("--id-window must be at least %v", ticks.MinWindow)
	case p.IDWindow > ticks.MaxWindow:
		return fmt.Errorf("--id-window must be at most %v", ticks.MaxWindow)
	case p.SplitSize <= 0 || p.ReplaceAfter <= 0:
		return fmt.Errorf("--split-size and --replace-after must be more than zero")
	}
	return nil
}

func (c *startCmd) Run(ctx context.Context) error {
	if err := c.validate(); err != nil {
		return err
	}
	memory := int64(c.Memory)
	if memory == 0 {
		memory = max(node.MachineMemory()/4, node.MinMemoryBytes)
	} else if memory < node.MinMemoryBytes {
		return fmt.Errorf("--memory %v is too little: give at least %v", c.Memory, byteSize(node.MinMemoryBytes))
	}
	logger, flushLog := c.logger(stderr.Unblock())
	defer flushLog()
	slog.SetDefault(logger) // or a library's line would go straight to standard error, and could wait there
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(logger.Handler(), slog.LevelError).Writer()))
	outliveTerminal(func() {
		logger.Warn("ignoring SIGHUP: certificates are reloaded by themselves, and other settings need a restart; SIGTERM stops the node")
	})
	for _, warning := range c.warnings {
		logger.Warn(warning)
	}
	cfg := node.Config{
		Dir: c.Data, Listen: c.Listen, Resp: c.Resp, HTTP: c.HTTP, Advertise: c.Advertise, Join: c.Join, Cluster: c.ClusterID.id,
		Region: c.Region, Zone: c.Zone,
		Moved: c.Moved, Certs: c.Certs, Insecure: c.Insecure, MarksDir: c.Marks, PlainCounters: c.PlainCounters,
		Version: version(), Logger: logger, FlushLog: flushLog,
		Rebalancer: rebalancer.DefaultTuning(),
	}
	cfg.Host, cfg.BufferPool = node.FitProcess(c.Cores, memory, cfg.Logger)
	cfg.Host.NoFastPath = c.NoFastPath
	cfg.Host.IDWindow, cfg.Rebalancer.SplitBytes, cfg.Rebalancer.ReplaceAfter = c.IDWindow, int64(c.SplitSize), c.ReplaceAfter
	if err := tune(&cfg, c.Tune); err != nil {
		return err
	}
	ctx, cfg.LendMark = c.watchForReboot(ctx)
	cfg.Restart = func() {
		if ctx.Err() == nil { // or it has been told to stop
			logger.Error("stopping, since the node cannot start itself again", "error", execSelf())
			flushLog()
		}
	}
	return node.Run(ctx, cfg)
}

// execSelf runs this command again in place of the process, which keeps its id. It returns only if it fails.
func execSelf() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

func (c *startCmd) logger(out io.Writer) (_ *slog.Logger, flush func()) {
	options, queue := &slog.HandlerOptions{Level: c.LogLevel}, newLogQueue()
	logger := slog.New(slog.NewTextHandler(queue, options))
	if c.LogJSON {
		logger = slog.New(slog.NewJSONHandler(queue, options))
	}
	go queue.copyTo(out, func(lines int64) {
		logger.Error("standard error was blocked, and some of this log was dropped", "lines", lines)
	})
	return logger, queue.flush
}

// tune applies --tune, with which tests make rare events common.
func tune(cfg *node.Config, settings map[string]string) error {
	knobs := map[string]any{
		"trim-entries":         &cfg.Host.TrimEntries,
		"follower-patience":    &cfg.Host.FollowerPatience,
		"tree-bytes":           &cfg.Host.TreeBytes,
		"log-bytes":            &cfg.Host.LogBytes,
		"chore-bytes-per-sec":  &cfg.Host.ChoreBytesPerSec,
		"save-period":          &cfg.Host.SavePeriod,
		"compare-node-rate":    &cfg.Host.CompareNodeRate,
		"compare-range-rate":   &cfg.Host.CompareRangeRate,
		"busy-rate":            &cfg.Host.BusyRate,
		"flush-period":         &cfg.Host.FlushPeriod,
		"snapshot-chunk-bytes": &cfg.Host.SnapshotChunkBytes,
		"segment-bytes":        &cfg.SegmentBytes,
		"slow-after":           &cfg.Host.Outliers.SlowAfter,
		"free-bytes-file":      &cfg.FreeBytesFile,
		"split-rate":           &cfg.Rebalancer.SplitRate,
		"group-bytes":          &cfg.Rebalancer.GroupBytes,
		"merge-after":          &cfg.Rebalancer.MergeAfter,
		"verify-bytes-per-sec": &cfg.Rebalancer.VerifyBytesPerSec,
		"still":                &cfg.Rebalancer.Still,
	}
	for name, value := range settings {
		var err error
		switch knob := knobs[name].(type) {
		case nil:
			return fmt.Errorf("--tune knows no %q; it knows %s", name, strings.Join(slices.Sorted(maps.Keys(knobs)), ", "))
		case *string:
			*knob = value
		case *time.Duration:
			*knob, err = time.ParseDuration(value)
		default:
			var rest string
			if n, _ := fmt.Sscanf(value, "%v%s", knob, &rest); n != 1 {
				err = fmt.Errorf("%q is not a plain number, true or false", value)
			}
		}
		if err != nil {
			return fmt.Errorf("--tune %s: %w", name, err)
		}
	}
	return nil
}

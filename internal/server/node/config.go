package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"unicode/utf8"

	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/rebalancer"
	"github.com/larchkv/larch/internal/multiraft/host"
	"github.com/larchkv/larch/internal/storage/bufferpool"
)

// Config is what a node needs. The errors that it causes name the flags of `larch start`.
type Config struct {
	Dir string
	// Listen is for peers, the Go client and gRPC, Resp for Redis clients, HTTP for the console, probes and metrics.
	Listen, Resp, HTTP string
	Advertise          string // where others reach Listen, if not at that address
	Join               []string
	Cluster            uint64 // if not zero, the only one that the node may belong to
	Region, Zone       string
	Moved              bool   // see datadir.Config
	Certs              string // a folder made by `larch cert node`; it turns on TLS and tokens
	Insecure           bool   // serve off loopback without them
	PlainCounters      bool   // see resp.Config

	Host         host.Tuning      // with the node's cores and memory
	BufferPool   *bufferpool.Pool // see FitProcess; if it is nil, the store makes its own
	Rebalancer   rebalancer.Tuning
	SegmentBytes int64 // of the log; zero for the default

	MarksDir string // see datadir.MachineMarks
	// LendMark is asked when the node stops whether it should lend its mark to other nodes. Nil means never.
	LendMark func() bool
	// FreeBytesFile lets a test fill a disk without root; see limitedDisk. It is off since a server must go by its real
	// disk: set it only in such tests. There is no gain to measure. journal/full-disks.md is on what they test.
	FreeBytesFile string

	Version  string
	Logger   *slog.Logger
	FlushLog func() // if set, it is called before a failure of the store ends the process
	Restart  func() // if set, it replaces the process with a new run of the node, and returns only if it does not
}

// A listenAddr is one of the node's addresses, and the flag that sets it.
type listenAddr struct{ flag, addr string }

func (c *Config) listenAddrs() []listenAddr {
	return []listenAddr{{"--listen", c.Listen}, {"--resp", c.Resp}, {"--http", c.HTTP}}
}

func (c *Config) validate() error {
	if c.Certs != "" && c.Insecure {
		return errors.New("--certs and --insecure contradict each other: leave one out")
	}
	if err := directory.CheckRegion(c.Region); c.Region != "" && err != nil {
		return fmt.Errorf("--region %w", err)
	}
	for _, given := range [][2]string{{"--zone", c.Zone}, {"--advertise", c.Advertise}} {
		if !utf8.ValidString(given[1]) {
			return fmt.Errorf("%s %q is not UTF-8: write it in that encoding", given[0], given[1])
		}
	}
	for _, d := range c.listenAddrs() {
		host, _, err := net.SplitHostPort(d.addr)
		if err != nil {
			return fmt.Errorf("%s %q is not an address: write it as HOST:PORT", d.flag, d.addr)
		}
		if !isLoopback(host) && c.Certs == "" && !c.Insecure {
			return fmt.Errorf("%s %s is open to the network, where anyone could read and write: "+
				"turn on TLS and tokens with --certs (see larch cert --help), or pass --insecure", d.flag, d.addr)
		}
	}
	host, port, err := net.SplitHostPort(c.Advertise)
	if ip, _ := netip.ParseAddr(host); err != nil || host == "" || ip.IsUnspecified() || port == "0" {
		return fmt.Errorf("other nodes cannot reach this one at %q: give its address with --advertise HOST:PORT", c.Advertise)
	}
	for _, addr := range c.Join {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--join %q is not an address: write it as HOST:PORT", addr)
		}
	}
	return nil
}

func isLoopback(host string) bool {
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

package main

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/alecthomas/kong"
)

// postgresVerb makes this program set up one instance of PostgreSQL, and then become it.
const postgresVerb = "postgres"

type postgresNode struct {
	Data      string `help:"The instance's folder. One that has been set up is used as it is." required:"" type:"path"`
	Listen    string `help:"Where to listen. Anyone on the same subnet is trusted." default:"127.0.0.1:5432"`
	Primary   string `help:"Be a standby of the instance at this address." placeholder:"HOST:PORT"`
	Bin       string `help:"The folder of PostgreSQL's programs. By default, that of Debian's newest package." type:"path"`
	MemoryMiB int    `help:"Shared buffers." default:"4096" name:"memory-mib"`
}

// postgresSettings make a commit wait until the primary and one standby have synced it, as Larch's does.
// The others are the usual ones for many small transactions on solid-state disks.
var postgresSettings = []string{
	"synchronous_standby_names=ANY 1 (*)", "synchronous_commit=on",
	"max_connections=600", "max_locks_per_transaction=256", "unix_socket_directories=",
	"wal_buffers=64MB", "wal_compression=lz4", "min_wal_size=1GB", "max_wal_size=8GB", "checkpoint_timeout=15min",
	"bgwriter_delay=10ms", "bgwriter_lru_maxpages=1000", "maintenance_work_mem=1GB", "max_parallel_maintenance_workers=3",
	"autovacuum_naptime=10s", "autovacuum_vacuum_cost_limit=1000", "random_page_cost=1.1", "jit=off",
}

func runPostgresNode(args []string) error {
	var n postgresNode
	parser := kong.Must(&n, kong.Name("compare "+postgresVerb), kong.Description("Set up and run one instance of PostgreSQL."))
	_, err := parser.Parse(args)
	parser.FatalIfErrorf(err)
	host, port, err := net.SplitHostPort(n.Listen)
	if err != nil {
		return err
	}
	if n.Bin == "" {
		versions, _ := filepath.Glob("/usr/lib/postgresql/*/bin") // fails only for a bad pattern
		if len(versions) == 0 {
			return errors.New("install Debian's postgresql, or name its programs' folder")
		}
		n.Bin = versions[len(versions)-1]
	}
	if err := n.claimFolder(); err != nil {
		return err
	}
	if _, err := os.Stat("PG_VERSION"); err != nil {
		if err := n.setUp(port); err != nil {
			return err
		}
	}
	argv := []string{filepath.Join(n.Bin, "postgres"), "-D", n.Data, "-h", host, "-p", port, "-c", fmt.Sprintf("shared_buffers=%dMB", n.MemoryMiB)}
	for _, setting := range postgresSettings {
		argv = append(argv, "-c", setting)
	}
	return syscall.Exec(argv[0], argv, os.Environ())
}

// claimFolder enters the folder as its owner, who is nobody if this is root, since PostgreSQL will not run as root.
func (n *postgresNode) claimFolder() error {
	const nobody = 65534
	if err := errors.Join(os.MkdirAll(n.Data, 0o755), os.Chmod(n.Data, 0o700), os.Chdir(n.Data)); err != nil || os.Getuid() != 0 {
		return err
	}
	return errors.Join(os.Chown(n.Data, nobody, nobody), syscall.Setgroups(nil), syscall.Setgid(nobody), syscall.Setuid(nobody))
}

func (n *postgresNode) setUp(port string) error {
	if n.Primary == "" {
		if err := n.run("initdb", "-D", n.Data, "-U", "postgres", "--auth", "trust", "--locale", "C"); err != nil {
			return err
		}
		return os.WriteFile("pg_hba.conf", []byte("host all all samenet trust\nhost replication all samenet trust\n"), 0o600)
	}
	host, primaryPort, err := net.SplitHostPort(n.Primary)
	if err != nil {
		return err
	}
	to := []string{"-h", host, "-p", primaryPort, "-U", "postgres"}
	if err := await(context.Background(), "the primary", func(context.Context) error { return n.run("pg_isready", to...) }); err != nil {
		return err
	}
	self, err := os.Hostname()
	if err != nil {
		return err
	}
	slot := fmt.Sprintf("standby_%x_%s", crc32.ChecksumIEEE([]byte(self)), port)
	return n.run("pg_basebackup", append(to, "-D", n.Data, "--write-recovery-conf", "--checkpoint", "fast", "--create-slot", "--slot", slot)...)
}

func (n *postgresNode) run(program string, args ...string) error {
	if out, err := exec.Command(filepath.Join(n.Bin, program), args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

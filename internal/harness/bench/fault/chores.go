package fault

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/larchkv/larch/internal/harness/bench"
)

// This file has the chores that an operator runs beside checkout. Each is a process of the nodes' own program, on
// the generator's cores.

const defaultImportRows = 2_000_000

// chore returns the event that runs a verb of the command line, and discards its output.
func chore(name string, args ...string) event {
	return func(in *Injector, _ context.Context, plan *bench.Plan) error {
		plan.Script = timed("beside "+name, func(ctx context.Context) error { return in.run(ctx, args...) })
		return nil
	}
}

func (in *Injector) run(ctx context.Context, args ...string) error {
	args = append(args[:len(args):len(args)], "--addr", strings.Join(in.cluster.Addrs(), ","))
	if in.access.Certs != "" {
		args = append(args, "--certs", in.access.Certs)
	}
	var complaints bytes.Buffer
	process := exec.CommandContext(ctx, in.cluster.Node(0).Binary, args...)
	process.Stderr = &complaints
	if err := process.Run(); err != nil {
		return fmt.Errorf("larch %s: %w\n%s", args[0], err, complaints.Bytes())
	}
	return nil
}

// choreWithFile is a chore whose last argument is a path, which is removed when the chore has ended.
func (in *Injector) choreWithFile(name, path string, args ...string) bench.Script {
	return timed("beside "+name, func(ctx context.Context) error {
		defer os.RemoveAll(path)
		return in.run(ctx, append(args, path)...)
	})
}

func (in *Injector) backUp(_ context.Context, plan *bench.Plan) error {
	plan.Script = in.choreWithFile("a backup", filepath.Join(in.cluster.Dir(), "backup-"+rand.Text()), "backup")
	return nil
}

// importRows imports a new store, whose keys the trial's traffic does not use.
func (in *Injector) importRows(_ context.Context, plan *bench.Plan) error {
	file, err := os.CreateTemp(in.cluster.Dir(), "import-*.csv")
	if err != nil {
		return err
	}
	out, store := bufio.NewWriter(file), rand.Text()[:8]
	fmt.Fprintln(out, "key,on_hand")
	for row := range cmp.Or(in.cfg.Size, defaultImportRows) {
		fmt.Fprintf(out, "imported/%s/gtin/%014d,%d\n", store, row*251, row*31%997)
	}
	plan.Script = in.choreWithFile("an import", file.Name(), "import", "--create")
	return errors.Join(out.Flush(), file.Close())
}

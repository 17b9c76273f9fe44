package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/bulk"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func init() {
	register(using, "undo", "Reverse an import, and keep the sales that were made since.", &undoCmd{})
}

// Each switch is off so that a bare larch undo shows its plan and asks. None has a gain to measure.
// See journal/undo.md.
type undoCmd struct {
	Import string `arg:"" optional:"" help:"The import's file, or its name from --list. By default, the latest."`
	clusterFlags
	ID     string `help:"Choose the import by the --id that it was given, or by its name."`
	List   bool   `help:"Only list the imports, or those of the file or --id." xor:"consent"`
	DryRun bool   `help:"Show the plan, and neither ask nor act." xor:"consent"`
	Yes    bool   `help:"Act without asking." xor:"consent" env:"-"`
	Backup string `help:"A backup that has the history which the cluster no longer keeps." placeholder:"URL"`
}

func (c *undoCmd) Run(ctx context.Context) error {
	cluster, err := c.dial(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	imports, err := bulk.PastImports(ctx, cluster)
	if err != nil {
		return err
	}
	if c.List {
		imports = slices.DeleteFunc(imports, func(past bulk.PastImport) bool { return !c.describes(past) })
		return c.print(imports, func() { printImports(imports) })
	}
	undo, err := c.prepare(ctx, imports)
	if errors.Is(err, bulk.ErrIncomplete) {
		return fmt.Errorf("%w, so nothing was undone. A first load into an empty cluster has none. "+
			"If it has only been trimmed, name a backup that has it with --backup", err)
	} else if err != nil {
		return err
	}

	view := viewOfUndo(imports, undo.PastImport, undo.Plan())
	if c.DryRun {
		return c.print(view, func() { view.printPlan(stdout) })
	}
	if view.printPlan(os.Stderr); !c.Yes && !confirmWord(ctx, "undo") {
		return errors.New("not confirmed, so nothing changed; --yes confirms without asking")
	}
	outcome, err := undo.Apply(ctx)
	if errors.Is(err, bulk.ErrUndoAcrossRecovery) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; run larch undo --id %s to go on", err, undo.ID)
	}
	view = viewOfUndo(imports, undo.PastImport, outcome)
	return c.print(view, func() { view.printOutcome(stdout, "Reversed") })
}

// prepare returns the undo of the chosen import, once it knows all that has happened since.
func (c *undoCmd) prepare(ctx context.Context, imports []bulk.PastImport) (*bulk.Undo, error) {
	chosen, err := c.choose(imports)
	if err != nil {
		return nil, err
	}
	undo, err := bulk.NewUndo(imports, chosen)
	if err == nil && c.Backup != "" {
		err = c.readBackup(ctx, undo)
	}
	if err != nil {
		return nil, err
	}
	return undo, undo.CatchUp(ctx)
}

// describes reports whether the command line fits an import.
func (c *undoCmd) describes(past bulk.PastImport) bool {
	named := isOfFile(past, c.Import) || slices.Contains([]string{"", past.ID, past.Name}, c.Import)
	return named && (c.ID == "" || c.ID == past.Name || c.ID == past.ID)
}

func isOfFile(past bulk.PastImport, file string) bool {
	return past.File != "" && filepath.Clean(past.File) == filepath.Clean(file)
}

// choose returns the place of the latest import that the command line describes, even if that is undone. Otherwise
// each repeat of an undo would reverse one more delivery of a nightly file.
func (c *undoCmd) choose(imports []bulk.PastImport) (int, error) {
	for i, past := range slices.Backward(imports) {
		if c.describes(past) {
			return i, nil
		}
	}
	return 0, errors.New("the cluster has no record of such an import; larch undo --list shows those that it has")
}

func (c *undoCmd) readBackup(ctx context.Context, undo *bulk.Undo) error {
	source, err := openArchive(ctx, c.Backup)
	if err != nil {
		return err
	}
	undo.Cursor, err = source.Changes(ctx, undo.Cursor, func(item command.Item) error {
		change, err := statedb.DecodeChange(item)
		if err != nil || change.Kind == command.NoEvent {
			return err
		}
		e, err := apply.EventOf(&change)
		undo.Note(client.Event{
			Key: strings.Clone(e.Key), Kind: e.Kind.String(), ID: strings.Clone(e.ID),
			OnHandDelta: e.OnHandDelta, ShortfallDelta: e.ShortfallDelta,
			Stock: client.Stock{OnHand: e.OnHand, Held: e.Held, Shortfall: e.Shortfall},
		})
		return err
	})
	return err
}

func printImports(imports []bulk.PastImport) {
	list := newTable("IMPORT", "BEGAN", "FILE", "ID", "ROWS", "STATE", "FIRST KEY")
	for _, past := range imports {
		list.row(legible(past.ID), past.Began.Format(time.RFC3339), legible(past.File),
			legible(past.Name), past.Rows, stateOf(past), legible(past.FirstKey))
	}
	list.flush()
}

func stateOf(past bulk.PastImport) string {
	switch {
	case past.Undoing:
		return "partly undone"
	case past.Undone:
		return "undone"
	case past.Finished:
		return "finished"
	}
	return "unfinished"
}

// undoView is an undo's plan or outcome, for people and for --json. It has every key that is skipped or short.
type undoView struct {
	bulk.PastImport
	Reversed int             `json:"reversed"`
	Earlier  int             `json:"earlier"` // keys that an earlier run has reversed
	Changes  []bulk.Reversal `json:"changes"` // the first few
	Skipped  []bulk.Reversal `json:"skipped"`
	Short    []bulk.Reversal `json:"short"`
	// Standing has the other imports of the same file that are not wholly undone, the latest first.
	Standing []bulk.PastImport `json:"standing"`
}

func viewOfUndo(imports []bulk.PastImport, past bulk.PastImport, plan []bulk.Reversal) undoView {
	const shownChanges = 20
	none := []bulk.Reversal{}
	v := undoView{PastImport: past, Changes: none, Skipped: none, Short: none, Standing: []bulk.PastImport{}}
	for _, other := range slices.Backward(imports) {
		if stands := !other.Undone || other.Undoing; stands && other.ID != past.ID && isOfFile(other, past.File) {
			v.Standing = append(v.Standing, other)
		}
	}
	for _, r := range plan {
		if r.Earlier {
			v.Earlier++
		} else if r.Skipped != "" {
			v.Skipped = append(v.Skipped, r)
		} else if v.Reversed++; v.Reversed <= shownChanges {
			v.Changes = append(v.Changes, r)
		}
		if r.Short {
			v.Short = append(v.Short, r)
		}
	}
	return v
}

func (v undoView) printPlan(out io.Writer) {
	fmt.Fprintf(out, "Import %s of %s began at %s.\n", legible(v.ID), legible(v.File), v.Began.Format(time.RFC3339))
	for _, r := range v.Changes {
		fmt.Fprintf(out, "%s would go from %d to %d\n", legible(r.Key), r.Count-r.Delta, r.Count)
	}
	if more := v.Reversed - len(v.Changes); more > 0 {
		fmt.Fprintf(out, "and %d more\n", more)
	}
	v.printOutcome(out, "An undo would reverse")
}

func (v undoView) printOutcome(out io.Writer, verb string) {
	for _, r := range v.Skipped {
		fmt.Fprintf(out, "Skipped: %s %s\n", legible(r.Key), r.Skipped)
	}
	for _, r := range v.Short {
		fmt.Fprintf(out, "Short: %s has had more sold or held than it had without the import\n", legible(r.Key))
	}
	fmt.Fprintf(out, "%s %s, with %d short and %d skipped.\n",
		verb, plural(v.Reversed, "key"), len(v.Short), len(v.Skipped))
	if v.Earlier > 0 {
		fmt.Fprintf(out, "An earlier run had reversed %s.\n", plural(v.Earlier, "key"))
	}
	v.printStanding(out)
}

func (v undoView) printStanding(out io.Writer) {
	const shownImports = 10
	for _, other := range v.Standing[:min(len(v.Standing), shownImports)] {
		fmt.Fprintf(out, "Still standing: this file's import of %s, whose keys begin at %s; "+
			"to reverse it: larch undo %s\n",
			other.Began.Format(time.RFC3339), legible(other.FirstKey), legible(other.ID))
	}
	if more := len(v.Standing) - shownImports; more > 0 {
		fmt.Fprintf(out, "Still standing: %s of this file; see larch undo --list\n", plural(more, "older import"))
	}
}

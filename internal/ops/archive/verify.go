package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
)

// VerifyOthers reads what the archive's other times need, and fails at the newest base that has lost any of it.
// It passes over the moment's own base and history, since restoring the moment reads those.
func (m *Moment) VerifyOthers(ctx context.Context) error {
	c, err := m.archive.catalog(ctx)
	if err != nil {
		return err
	}
	v := verifier{archive: m.archive, catalog: c, files: map[file]bool{}, stretches: map[entry]bool{}}
	v.takeNewFiles(m.pieces)
	for _, stretch := range c.chain(m.base.timeline, m.base.from) {
		v.stretches[stretch] = m.base.from <= stretch.from && stretch.to <= m.logical
	}
	for _, base := range slices.Backward(c.bases) {
		err := v.verify(ctx, base)
		if errors.Is(err, ErrDamaged) && errors.Is(m.archive.checkUnpruned(ctx, base), errPruned) {
			return nil // the same pruning deletes the earlier bases
		}
		if err != nil {
			return fmt.Errorf("verifying the times from %s: %w", base.wall().Format(TimeLayout), err)
		}
	}
	return nil
}

// A verifier reads each file and stretch once, however many bases need it. It must not be used after a failure.
type verifier struct {
	archive   *Archive
	catalog   catalog
	files     map[file]bool
	stretches map[entry]bool
}

// verify reads a base, and all the history that follows it.
func (v *verifier) verify(ctx context.Context, base entry) error {
	chain, err := v.catalog.history(base)
	if err != nil {
		return err
	}
	if err := v.catalog.checkEnd(last(chain)); err != nil {
		return err
	}
	pieces, err := v.archive.readManifest(ctx, base)
	if err != nil {
		return err
	}
	unread := takeNew(v.stretches, chain)
	if chain[0].from < base.from { // an earlier base may need the files of it that this one skips
		delete(v.stretches, chain[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(restorers)
	group.Go(func() error {
		_, err := v.archive.replay(ctx, unread, base.from, func(command.Item) error { return nil })
		return err
	})
	for _, f := range v.takeNewFiles(pieces) {
		group.Go(func() error {
			_, err := v.archive.getFile(ctx, f)
			return err
		})
	}
	return group.Wait()
}

func (v *verifier) takeNewFiles(pieces []*piece) (files []file) {
	for _, p := range pieces {
		files = append(files, takeNew(v.files, p.parts)...)
	}
	return files
}

// takeNew returns the objects that have not been seen, and notes that they now have.
func takeNew[T comparable](seen map[T]bool, objects []T) (unseen []T) {
	for _, object := range objects {
		if !seen[object] {
			seen[object], unseen = true, append(unseen, object)
		}
	}
	return unseen
}

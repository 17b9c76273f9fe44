package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchkv/larch/internal/base/command"
)

// This file deletes what an archive no longer needs, beside any number of backups, restores and other prunings.
// It takes no lock, and any of those may be paused or killed at any point. These rules make that safe:
//
//  1. A manifest, which is a base or a pin, protects the files that it names, and every file and stretch from its own
//     beginning on.
//  2. A pruning first deletes manifests. Only then does it list those that are left, and delete what none protects.
//  3. A new base uses only what one earlier base protects, which is its parent.
//  4. Whoever relies on a base writes a pin, and then checks that the base is still there. If it is, any pruning that
//     deletes it will see the pin. A restore so relies on its base, and a backup on the parent of the one that it ends.

const (
	// pinLife is for how long a pin counts if its owner never deletes it, as when a restore is killed.
	pinLife = 24 * time.Hour
	// unpinTimeout bounds the deletion of a pin, which is tried even after an interrupt.
	unpinTimeout = 10 * time.Second
	// deleters each delete one object at a time.
	deleters = 16
)

var errPruned = errors.New("another larch backup has overtaken this command, and may have pruned what it needs")

// contents are what a file must share with a part, to stand for it.
type contents struct {
	hash hash
	size int64
}

// A heritage is what a new base may take from the archive.
type heritage struct {
	parent   entry // zero if the archive had no earlier base
	reusable map[contents]file
}

// inherit returns the heritage of a base that begins at a position. It has the files of unfinished backups too.
func (a *Archive) inherit(ctx context.Context, begins position) (heritage, error) {
	h := heritage{reusable: map[contents]file{}}
	bases, err := a.list(ctx, basesFolder)
	if err != nil {
		return h, err
	}
	named := map[file]bool{}
	for _, base := range slices.Backward(bases) {
		if !begins.before(base.begins()) {
			h.parent = base
			// If the manifest cannot be read, the new base sends its files again, and so mends the archive.
			_ = a.noteNamed(ctx, base, named)
			break
		}
	}
	return h, a.listFiles(ctx, func(f file, size int64) {
		if named[f] || !f.sent.before(h.parent.begins()) {
			h.reusable[contents{f.hash, size}] = f
		}
	})
}

func (a *Archive) noteNamed(ctx context.Context, manifest entry, named map[file]bool) error {
	pieces, err := a.readManifest(ctx, manifest)
	for _, p := range pieces {
		for _, f := range p.parts {
			named[f] = true
		}
	}
	return err
}

// publish writes a base's manifest, unless some of its files or its history may have been pruned.
func (a *Archive) publish(ctx context.Context, base, parent entry, pieces []*piece) error {
	unpin, err := a.pin(ctx, base, pieces, parent)
	if err != nil {
		return err
	}
	defer unpin()
	return a.putManifest(ctx, base, pieces)
}

// pin protects what a base needs, provided that its protector has done so until now. The zero protector stands for an
// archive without any base, in which nothing is pruned.
func (a *Archive) pin(ctx context.Context, base entry, pieces []*piece, protector entry) (unpin func(), _ error) {
	pin := base
	pin.folder, pin.wallMs, pin.start = pinsFolder, time.Now().UnixMilli(), rand.N[command.LogicalTime](1<<52)
	if err := a.putManifest(ctx, pin, pieces); err != nil {
		return nil, err
	}
	unpin = func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), unpinTimeout)
		defer cancel()
		_ = a.store.Delete(ctx, pin.name()) // or else it expires
	}
	if err := a.checkUnpruned(ctx, protector); err != nil {
		unpin()
		return nil, err
	}
	return unpin, nil
}

func (a *Archive) checkUnpruned(ctx context.Context, protector entry) error {
	bases, err := a.list(ctx, basesFolder)
	if stillNoBase := (protector == entry{} && len(bases) == 0); err != nil || stillNoBase {
		return err
	}
	if !slices.Contains(bases, protector) {
		return errPruned
	}
	return nil
}

// Prune deletes what is needed only to restore times before the last so long, and returns the size of the files among
// that. The time counts back from the archive's end, or from now if that is earlier. The newest base always stays.
func (a *Archive) Prune(ctx context.Context, keep time.Duration) (freedBytes int64, _ error) {
	c, err := a.catalog(ctx)
	if err != nil || len(c.stretches) == 0 {
		return 0, err
	}
	end := min(last(c.stretches).wallMs, time.Now().UnixMilli())
	oldest := c.oldestToKeep(time.UnixMilli(end).Add(-keep))
	if oldest < 0 {
		return 0, nil
	}
	pins, err := a.list(ctx, pinsFolder)
	if err != nil {
		return 0, err
	}
	expired := slices.DeleteFunc(pins, func(pin entry) bool {
		return time.Since(pin.wall()) < pinLife || !pin.ends().before(c.bases[oldest].ends())
	})
	if err := deleteAll(ctx, a, slices.Concat(c.bases[:oldest], expired)); err != nil {
		return 0, err
	}
	return a.deleteUnprotected(ctx)
}

// oldestToKeep returns the place of the last base up to a time that has its history, or -1 if there is none.
func (c catalog) oldestToKeep(since time.Time) int {
	newer := slices.IndexFunc(c.bases, func(base entry) bool { return base.wall().After(since) })
	if newer < 0 {
		newer = len(c.bases)
	}
	for i, base := range slices.Backward(c.bases[:newer]) {
		if _, err := c.history(base); err == nil {
			return i
		}
	}
	return -1
}

// manifests lists the pins and the bases until it gets the same twice. Either kind takes over from the other, so one
// listing of each could miss both.
func (a *Archive) manifests(ctx context.Context) (before []entry, _ error) {
	for {
		pins, pinsErr := a.list(ctx, pinsFolder)
		bases, basesErr := a.list(ctx, basesFolder)
		now := slices.Concat(pins, bases)
		if err := cmp.Or(pinsErr, basesErr, ctx.Err()); err != nil || slices.Equal(now, before) {
			return now, err
		}
		before = now
	}
}

// protected returns the files that the manifests name, and the position from which they protect everything.
func (a *Archive) protected(ctx context.Context) (named map[file]bool, horizon position, _ error) {
	manifests, err := a.manifests(ctx)
	if err != nil {
		return nil, horizon, err
	}
	named = map[file]bool{}
	for i, manifest := range manifests {
		if err := a.noteNamed(ctx, manifest, named); err != nil {
			return nil, horizon, err
		}
		if i == 0 || manifest.begins().before(horizon) {
			horizon = manifest.begins()
		}
	}
	return named, horizon, nil
}

func (a *Archive) deleteUnprotected(ctx context.Context) (freedBytes int64, _ error) {
	named, horizon, err := a.protected(ctx)
	if errors.Is(err, ErrDamaged) { // most likely a manifest was deleted after it had been listed
		named, horizon, err = a.protected(ctx)
	}
	if err != nil {
		return 0, err
	}
	stretches, err := a.list(ctx, historyFolder)
	if err != nil {
		return 0, err
	}
	var oldStretches []entry
	filesHorizon := horizon
	for _, s := range stretches {
		if !horizon.before(s.ends()) {
			oldStretches = append(oldStretches, s)
		} else if s.begins().before(filesHorizon) {
			filesHorizon = s.begins()
		}
	}
	var oldFiles []file
	err = a.listFiles(ctx, func(f file, size int64) {
		if f.sent.before(filesHorizon) && !named[f] {
			oldFiles, freedBytes = append(oldFiles, f), freedBytes+size
		}
	})
	if err == nil {
		err = deleteAll(ctx, a, oldStretches)
	}
	if err != nil {
		return 0, err
	}
	return freedBytes, deleteAll(ctx, a, oldFiles)
}

func deleteAll[T interface{ name() string }](ctx context.Context, a *Archive, doomed []T) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(deleters)
	for _, object := range doomed {
		group.Go(func() error { return a.store.Delete(ctx, object.name()) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("deleting an old part of the backup: %w", err)
	}
	return nil
}

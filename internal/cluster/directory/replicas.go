package directory

import (
	"errors"
	"fmt"
)

// ErrReplicasChanged refuses a change of the number of replicas that another has overtaken.
var ErrReplicasChanged = errors.New("the replicas have just been changed by somebody else; see larch config get")

// Replicas returns how many voters each range should have, and a version that changes whenever that does.
func (c *Cache) Replicas() (replicas int, version int64) {
	rec := c.Record(settingsName)
	return parseSettings(rec).Replicas, rec.Epoch
}

// CheckReplicas says why the fleet cannot change to so many replicas of each range, in words for an operator. An error
// that is ErrSurvivesLess is the only objection.
func (f *Fleet) CheckReplicas(replicas int) error {
	nodes := 0
	for _, n := range f.Nodes {
		if n.InService() {
			nodes++
		}
	}
	switch {
	case replicas == f.Replicas:
	case f.Replicas == 1:
		// Such a cluster's nodes trust their disks. One that was later put back to a disk from now would serve alone.
		return errors.New("a cluster that has one replica of each range cannot change that: " +
			"use larch backup, and restore into a new cluster")
	case replicas != 3 && replicas != 5:
		return fmt.Errorf("the replicas can be changed to 3 or 5, not to %d", replicas)
	case replicas < f.Replicas:
	case nodes < replicas:
		return fmt.Errorf("%d replicas need %[1]d nodes, and only %d are in service; add nodes first", replicas, nodes)
	}
	staying := f.counting(func(n Node) bool { return n.State == Active })
	_, already := staying.unmetRule(f.Replicas)
	if prefix, why := staying.unmetRule(replicas); why != nil && already == nil {
		return fmt.Errorf("the rule for %q could then not be met: %w", prefix, why)
	}
	return f.checkSurvival(replicas)
}

// SetReplicas replaces a version of that setting by a number that has passed CheckReplicas. It is safe to repeat.
// Each range's leader then adds or removes voters, as in any other move.
func (d *Directory) SetReplicas(version int64, replicas int, done func(error)) {
	settings := d.Fleet().Settings
	settings.Replicas = replicas
	rec := settings.record()
	rec.Epoch = version + 1
	d.writer.publish(rec, func(err error) {
		if errors.Is(err, ErrConflict) {
			if err = nil; d.Fleet().Replicas != replicas {
				err = ErrReplicasChanged
			}
		}
		done(err)
	})
}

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

// CheckReplicas says why the fleet cannot change to so many replicas of each range, in words for an operator.
func (f *Fleet) CheckReplicas(replicas int) error {
	// A range can lose a zone if that has only a minority of its replicas.
	minority, nodes, places, zones := replicas/2, 0, 0, map[string]int{}
	for _, n := range f.Nodes {
		if !n.InService() {
			continue
		}
		nodes++
		if zones[n.FailureZone()]++; zones[n.FailureZone()] <= minority {
			places++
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
	case len(zones) >= f.Replicas && places < replicas:
		return fmt.Errorf("one zone would have most of each range's %d replicas, so the cluster could no longer "+
			"do without it; first add %d more to the nodes of the smaller zones", replicas, replicas-places)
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

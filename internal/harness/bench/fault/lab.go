package fault

import (
	"context"
	"errors"

	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/faults"
)

type (
	node  = *devcluster.Node
	stage = faults.Stage[node]
)

// lab is the faults.Lab of one trial. Only the goroutine of the trial's script may use it.
type lab struct {
	*Injector
	ctx context.Context
	err error // with which the script must end
}

func each(nodes []node, do func(node)) {
	for _, n := range nodes {
		do(n)
	}
}

func (*lab) Kill(nodes ...node)          { each(nodes, node.Kill) }
func (*lab) Stop(nodes ...node)          { each(nodes, node.Stop) }
func (*lab) StopForReboot(nodes ...node) { each(nodes, node.StopForReboot) }
func (*lab) Pause(nodes ...node)         { each(nodes, node.Pause) }
func (*lab) Resume(nodes ...node)        { each(nodes, node.Resume) }
func (*lab) ResetMachines(nodes ...node) { each(nodes, node.CutPower) }

func (l *lab) Start(nodes ...node) {
	for _, n := range nodes {
		if l.cfg.Cold {
			l.Abort(n.EvictFiles())
		}
		l.Abort(n.Spawn())
	}
}

func (l *lab) AwaitReady(n node) {
	if err := n.AwaitReady(l.ctx); l.ctx.Err() == nil {
		l.Abort(err)
	}
}

func (l *lab) Impair(i faults.Impairment[node]) (heal func()) {
	return l.cluster.Links().Impair(links.Impairment{Affects: i.Affects(node.ID), Delay: i.Delay})
}

func (*lab) Folders(n node) (data, marks string) { return n.Data, n.Marks() }

// NoteHarmedDisk has nothing to note, since a benchmark does not judge what nodes complain of.
func (*lab) NoteHarmedDisk(node) {}

var errNotStaged = errors.New("a benchmark's nodes keep their addresses and their free space")

func (l *lab) ChangeAddresses(...node) { l.Abort(errNotStaged) }

func (l *lab) LimitFreeSpace(node, int64) (lift func()) {
	l.Abort(errNotStaged)
	return func() {}
}

// Abort keeps an error, which may be nil, for the end of the script.
func (l *lab) Abort(err error) { l.err = errors.Join(l.err, err) }

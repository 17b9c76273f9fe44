package node

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/cluster/loan"
	"github.com/larchkv/larch/internal/storage/datadir"
)

// This file gives package loan real calls and a real folder. None of its failures stops a node or fails a stop:
// the folder is then without a mark, as after a crash.

// findKeepers is the first half of lending the mark, for which the node must still run. It returns nil if the
// node is to keep its mark.
func (n *node) findKeepers() *datadir.Loan {
	m := n.core.Member()
	if m == nil || n.cfg.LendMark == nil || !n.cfg.LendMark() {
		return nil
	}
	placed := make(chan *datadir.Loan, 1)
	m.PlaceTicket(n.lender(), func(l *datadir.Loan) { placed <- l })
	l := <-placed
	if l == nil {
		n.cfg.Logger.Warn("no running node can keep this node's mark, so a reboot will count as a crash")
	}
	return l
}

// closeStore closes the store, and then does the second half of lending, if findKeepers returned a loan.
func (n *node) closeStore(l *datadir.Loan) error {
	if err := n.core.Close(); err != nil || l == nil {
		return err
	}
	if err := n.folder().LendMark(datadir.MachineMarks(n.cfg.MarksDir), *l); err != nil {
		n.cfg.Logger.Warn("could not lend this node's mark, so this stop counts as a crash", "error", err)
	} else {
		n.cfg.Logger.Info("lent this node's mark", "keepers", l.Keepers)
	}
	return nil
}

// reclaimMark gets back the mark that the folder's last process lent, if it did. If ctx ends first, the folder must
// stay unopened, so that the next process can ask again.
func (n *node) reclaimMark(ctx context.Context) (interrupted bool) {
	marks := datadir.MachineMarks(n.cfg.MarksDir)
	l, err := n.folder().OutstandingLoan(marks, datadir.MachineAnchor)
	if l != nil {
		n.cfg.Logger.Info("asking for this node's mark back", "keepers", l.Keepers)
		outcome := make(chan error, 1)
		n.lender().Reclaim(*l, func(err error) { outcome <- err })
		select {
		case err = <-outcome:
		case <-ctx.Done():
			return true
		}
		err = loan.Conclude(n.folder(), marks, *l, err)
	}
	if err != nil {
		n.cfg.Logger.Warn("could not get this node's mark back, so it starts as after a crash", "error", err)
	}
	return false
}

func (n *node) lender() loan.Lender {
	call := func(cluster uint64, keeper datadir.Keeper, q loan.Request, done func(error)) {
		go func() {
			client := n.adminClient()
			defer client.Close()
			done(client.Loan(context.Background(), cluster, keeper, q))
		}()
	}
	return loan.Lender{Runtime: n.runtime, Call: call}
}

func (n *node) folder() datadir.Folder {
	return datadir.Folder{FS: vfs.Default, Dir: n.cfg.Dir, Logger: n.cfg.Logger}
}

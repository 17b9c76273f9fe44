package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// loanFile exists from when a folder's mark is lent until the folder has next been opened.
const loanFile = "LOAN"

// unclaimedFile is what loanFile becomes if the folder is opened without its mark, though the ticket may still be good.
const unclaimedFile = "LOAN-UNCLAIMED"

// A Loan says how a stopped node can get back the mark that it has lent over a reboot. Package loan has the protocol.
type Loan struct {
	Lender  Identity
	Ticket  uint64
	Keepers []Keeper
	// Bystanders are a few other nodes. An answer from one shows that the network is up, though the keepers be silent.
	Bystanders []Keeper
	// Progress is what the mark said when it was destroyed. LendMark fills it in.
	Progress Progress
}

// A Keeper is a node that has a Loan's ticket in its memory. It cannot change its address without forgetting that.
type Keeper struct {
	Node keyspace.NodeID
	Addr string
}

// LendMark moves the mark of a closed store from the machine into a loan, whose keepers must have the ticket already.
//
// The mark is destroyed before the ticket reaches the disk, and is not put back after a failure. So every image
// of the folder that has the ticket also has all that the store acknowledged, until the ticket is used.
func (d Folder) LendMark(marks Marks, loan Loan) error {
	return d.withMark(marks, loan, func(mark Mark) error {
		loan.Progress = mark.Get()
		blank := loan.Progress
		blank.Incarnation = 0 // one word changes, so a kill cannot leave a weaker mark
		mark.Set(blank)
		data, err := json.Marshal(loan)
		if err != nil {
			return err
		}
		return d.WriteFile(loanFile, data)
	})
}

// OutstandingLoan returns the loan that a node should reclaim before it opens the folder, or nil if there is none.
// A copy of the folder has none: it could not use the mark, and would deprive its original. For anchor, see Config.
func (d Folder) OutstandingLoan(marks Marks, anchor func(dir string) (uint64, error)) (outstanding *Loan, err error) {
	data, err := d.ReadFile(loanFile)
	if data == nil || d.IsCopy(anchor) {
		return nil, err
	}
	var loan Loan
	if err := json.Unmarshal(data, &loan); err != nil {
		return nil, fmt.Errorf("reading %s: %w", d.path(loanFile), err)
	}
	err = d.withMark(marks, loan, func(mark Mark) error {
		if loan.isNewerThan(mark) {
			outstanding = &loan
		}
		return nil
	})
	return outstanding, err
}

// RestoreMark gives the machine the mark of a loan that a majority of its keepers have returned to this process.
// Open then compares the folder with that mark, as after any restart.
func (d Folder) RestoreMark(marks Marks, loan Loan) error {
	return d.withMark(marks, loan, func(mark Mark) error {
		if loan.isNewerThan(mark) {
			mark.Set(loan.Progress)
		}
		return nil
	})
}

// ForfeitLoan ends a loan whose ticket can never be returned. The folder is left without a mark.
func (d Folder) ForfeitLoan() error { return d.FS.Remove(d.path(loanFile)) }

// isNewerThan is false if the store has run on this machine since the loan. The machine's mark then knows better.
func (l Loan) isNewerThan(mark Mark) bool { return l.Progress.Incarnation > mark.Get().Incarnation }

// withMark calls use with the lender's mark, while no other process can open the folder.
func (d Folder) withMark(marks Marks, loan Loan, use func(Mark) error) error {
	lock, err := d.FS.Lock(d.path(lockFile))
	if err != nil {
		return fmt.Errorf("the data folder %s is in use by another process (%w)", d.Dir, err)
	}
	mark, err := marks.Open(loan.Lender.Store.Disk)
	if err != nil {
		return errors.Join(err, lock.Close())
	}
	return errors.Join(use(mark), mark.Close(), lock.Close())
}

// markWasLent reports whether the log's clock readings may be from before a reboot, though the folder is at its mark.
func (s *Store) markWasLent() bool { return s.mayExist(loanFile) }

// endLoan is called once those readings are durably void. The removal need not be durable: either the ticket has
// been used, or the folder has left the incarnation of which the loan speaks.
func (s *Store) endLoan() error {
	if !s.markWasLent() {
		return nil
	}
	var loan Loan
	data, _ := s.ReadFile(loanFile) // one that cannot be read counts as unclaimed
	if json.Unmarshal(data, &loan) == nil && loan.Progress.Incarnation == s.Identity().Store.Incarnation {
		return s.FS.Remove(s.path(loanFile))
	}
	if !s.mayExist(unclaimedFile) {
		return s.FS.Rename(s.path(loanFile), s.path(unclaimedFile))
	}
	const maxBytes, unknownKeepers = 64 << 10, "{}"
	earlier, _ := s.ReadFile(unclaimedFile)
	all := slices.Concat(earlier, data)
	if len(earlier) == 0 || len(data) == 0 || len(all) > maxBytes {
		all = []byte(unknownKeepers)
	}
	if err := s.WriteFile(unclaimedFile, all); err != nil {
		return err
	}
	return s.FS.Remove(s.path(loanFile))
}

// UnclaimedTickets returns the keepers of each mark that the folder has gone on without, and that they may still
// return. Where it does not know who they are, there are none.
func (s *Store) UnclaimedTickets() (keepers [][]Keeper) {
	if !s.mayExist(unclaimedFile) {
		return nil
	}
	data, _ := s.ReadFile(unclaimedFile)
	for loans := json.NewDecoder(bytes.NewReader(data)); len(keepers) == 0 || loans.More(); {
		var loan Loan
		if loans.Decode(&loan) != nil {
			return append(keepers, nil)
		}
		keepers = append(keepers, loan.Keepers)
	}
	return keepers
}

// ForgetUnclaimedTicket is called once that ticket has lapsed.
func (s *Store) ForgetUnclaimedTicket() error { return s.FS.Remove(s.path(unclaimedFile)) }

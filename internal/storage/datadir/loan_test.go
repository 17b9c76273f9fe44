package datadir

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// closedFolder is the folder of a machine whose store is stopped.
func (m *machine) closedFolder() Folder {
	return Folder{FS: m.disk.Mount(nil), Dir: "/data", Logger: slog.New(slog.DiscardHandler)}
}

func (m *machine) lend() {
	self := m.Identity()
	m.stop()
	must(m.t, m.closedFolder().LendMark(m.marks, Loan{Lender: self, Ticket: 7}))
}

// reclaim stands for keepers that return the ticket, and reports whether they were asked.
func (m *machine) reclaim() bool {
	loan, err := m.closedFolder().OutstandingLoan(m.marks, nil)
	must(m.t, err)
	if loan != nil {
		must(m.t, m.closedFolder().RestoreMark(m.marks, *loan))
	}
	return loan != nil
}

func TestALentMarkProvesWhatItDidBefore(t *testing.T) {
	for name, c := range map[string]struct {
		event func(*machine)
		want  raftlog.Recovery
	}{
		"it comes back":         {func(m *machine) { m.reboot(); m.reclaim() }, raftlog.Normal},
		"it does not":           {(*machine).reboot, raftlog.Unverified},
		"nor is there a reboot": {func(*machine) {}, raftlog.Unverified},
		"the log is cut short":  {func(m *machine) { m.overwrite("/data/log", "second"); m.reclaim() }, raftlog.Amnesiac},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			m.lend()
			c.event(m)
			must(t, m.start())
			if got := m.Logs[0].Recovery; got != c.want {
				t.Errorf("the replica has the recovery %d, want %d", got, c.want)
			}
			m.stop()
			if m.reclaim() {
				t.Error("the loan outlasts a start")
			}
		})
	}
}

func TestALoanDoesNotOverruleTheMarkOfALaterRun(t *testing.T) {
	m := newMachine(t)
	m.lend()
	m.restoreOldCopy()
	m.reclaim()
	must(t, m.start())
	if got := m.Logs[0].Recovery; got != raftlog.Amnesiac {
		t.Errorf("an old copy has the recovery %d", got)
	}
}

func TestALentMarkVoidsTheLogsClockReadings(t *testing.T) {
	m := newMachine(t)
	m.Logs[0].StampedAt = time.Second
	m.acknowledge("stamped")
	m.lend()
	m.reboot()
	m.reclaim()
	must(t, m.start())
	if at := m.Logs[0].StampedAt; at != 0 {
		t.Errorf("the log still has the reading %v, from before the reboot", at)
	}
}

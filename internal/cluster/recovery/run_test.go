package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/storage/raftlog"
)

// scripted is a Cluster in which a test decides what each order does.
type scripted struct {
	fleet
	now  time.Time
	obey func(Order)
}

func (c *scripted) Send(to []*Report, order func(*Report) Order) error {
	for _, r := range to {
		c.obey(order(r))
	}
	return nil
}

func (c *scripted) Sleep(d time.Duration) error {
	c.now = c.now.Add(d)
	return nil
}

func (c *scripted) Now() time.Time { return c.now }

func (c *scripted) Random() uint64 { return 1 }

func TestALaterRoundGivesUpNoNodeThatTheFirstHeard(t *testing.T) {
	f, whole := newFleet(1, 2), describe(2, 1, "", "", 1, 2, 3)
	f.hold(1, whole, 1, 5)
	f.hold(2, whole, 1, 5).waits(raftlog.Unverified)
	cluster := &scripted{fleet: f, obey: func(o Order) {
		if o.Step != Excuse {
			t.Fatalf("the run went on to step %v without n2", o.Step)
		}
		delete(f, 2)
	}}
	run := Run{Cluster: cluster, Confirm: func(*Proposal) bool { return true }, Say: func(string) {}}
	if err := run.Recover(); err == nil || !strings.Contains(err.Error(), "n2 fell silent") {
		t.Errorf("the run ended with %v", err)
	}
}

func TestARunWatchesForItselfBeforeItGivesANodeUp(t *testing.T) {
	f := newFleet(1)
	f.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
	cluster := &scripted{fleet: f}
	run := Run{Cluster: cluster, Options: Options{Silence: time.Minute}, Say: func(string) {}}
	if _, err := run.Propose(); err != nil || cluster.now.Sub(time.Time{}) < run.Silence {
		t.Errorf("it proposed at %v (%v)", cluster.now, err)
	}
}

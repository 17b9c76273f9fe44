package recovery

import (
	"errors"
	"slices"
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
	// amend, if set, changes each survey.
	amend func(*Survey)
}

func (c *scripted) Survey() (Survey, error) {
	s, err := c.fleet.Survey()
	if c.amend != nil {
		c.amend(&s)
	}
	return s, err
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

func TestANodeThatIsRestartingOrLateIsNotGivenUp(t *testing.T) {
	for name, away := range map[string]struct {
		lasts   time.Duration
		unready []error
	}{
		"restarting": {20 * time.Second, []error{errors.New("this node is restarting")}},
		"late":       {lasts: 3 * time.Second},
	} {
		f, whole := newFleet(1, 2), describe(2, 1, "", "", 1, 2, 3)
		f.hold(1, whole, 1, 5)
		f.hold(2, whole, 1, 9)
		f[1].Running, f[2].Running = false, false
		cluster := &scripted{fleet: f}
		cluster.amend = func(s *Survey) {
			if cluster.now.Sub(time.Time{}) < away.lasts {
				s.Reports, s.Unready = slices.DeleteFunc(s.Reports, func(r *Report) bool { return r.ID == 2 }), away.unready
			}
		}
		run := Run{Cluster: cluster, Options: Options{Silence: 10 * time.Second}, Say: func(string) {}}
		if p, err := run.Propose(); err != nil || !p.Plan.Includes(2) {
			t.Errorf("with n2 %s, the plan %s", name, summarize(p, err))
		}
	}
}

func TestKeysAreNotEmptiedUnaskedThoughEveryNodeAnswers(t *testing.T) {
	f := newFleet(1, 2, 3, 4, 5)
	f.serve(describe(2, 1, "", "m", 1, 2, 3))
	if got := summarize(f.propose(Options{})); !strings.Contains(got, "add --empty-lost-keys") {
		t.Errorf("the plan %s", got)
	}
}

func TestNothingIsCalledBeyondMendingWhileExcusesMayHelp(t *testing.T) {
	f, left := newFleet(1, 2), describe(2, 2, "", "m", 1, 2, 3)
	f.hold(1, left, 1, 5)
	f.hold(2, left, 1, 5).waits(raftlog.Unverified)
	f.hold(1, describe(3, 2, "m", "", 1, 3, 4), 1, 5)
	if p, err := f.propose(Options{OnlyExcuse: true}); err != nil || len(p.Excuses) == 0 || p.Obstacle != nil {
		t.Errorf("it %s", summarize(p, err))
	}
}

// A frozen node of the last release reports no uptime.
func TestARunsOwnWatchIsEnoughAmongFrozenNodes(t *testing.T) {
	f := newFleet(1)
	f.hold(1, describe(2, 1, "", "", 1, 2, 3), 1, 5)
	f[1].Running, f[1].Freeze.Nonce, f[1].Uptime = false, 1, 0
	if p, err := f.propose(Options{Silence: time.Minute}); err != nil || p.wait > 0 {
		t.Errorf("it still waits after an hour's watch (%v)", err)
	}
}

func TestARunOutwaitsNodesThatAreAllRestarting(t *testing.T) {
	refused := errors.New("connection refused")
	for _, c := range []struct {
		downFor time.Duration
		want    error
	}{{2 * time.Second, nil}, {time.Minute, refused}} {
		cluster := &scripted{fleet: newFleet(1)}
		cluster.amend = func(s *Survey) {
			if cluster.now.Sub(time.Time{}) < c.downFor {
				*s = Survey{Unreached: refused}
			}
		}
		run := Run{Cluster: cluster, Say: func(string) {}}
		if _, err := run.Propose(); !errors.Is(err, c.want) {
			t.Errorf("with no answer for %v, it ended with %v", c.downFor, err)
		}
	}
}

package rebalancer_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/cluster/recovery"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/multiraft/host"
)

func TestAPieceThatItsNeighbourKeepsAskingForForgetsWhatOnceStoppedIt(t *testing.T) {
	for splits := 2; splits <= 7; splits++ {
		t.Run(fmt.Sprint(splits), func(t *testing.T) { checkObstacles(t, splits) })
	}
}

// checkObstacles has the pieces of a group wait to merge, first for a node that is down, and then for a recovery.
func checkObstacles(t *testing.T, splits int) {
	f := newFleet(t, 3, 1, func(c *cluster.Config) { c.Rebalancer.Still = true })
	f.within(time.Minute, nil)
	f.splitAt("s/1/")
	f.do(product(1, 0), command.Command{Op: command.StockAdd, N: 1, ID: "delivery"})
	survivor, others := f.Machine(1), []*cluster.Machine{f.Machine(2), f.Machine(3)}
	for _, m := range others {
		m.Kill()
	}
	outcome := errors.New("no answer")
	f.Recover(&cluster.Operator{
		Options: recovery.Options{Silence: directory.GiveUpAfter},
		Reaches: func() []*cluster.Machine { return []*cluster.Machine{survivor} },
	}, func(err error) { outcome = err })
	f.Require("the recovery", time.Minute, func() bool { return outcome == nil })
	for _, m := range others {
		m.Disk = disk.New()
		m.Start()
	}
	f.within(time.Minute, nil)
	for i := range splits {
		f.splitAt(product(1, 1+i))
	}
	f.setRules(stores)

	others[0].Kill()
	f.Run(5 * time.Second)
	others[0].Start()
	f.Run(time.Minute)
	waiting := 0
	for _, m := range append(others, survivor) {
		switch obstacle := m.Member().RuleProgress().Obstacle; {
		case errors.Is(obstacle, host.ErrMending):
			waiting++
		case obstacle != nil:
			t.Errorf("%v says: %v", m, obstacle)
		}
	}
	if waiting == 0 {
		t.Error("no node says why the pieces do not merge")
	}
}

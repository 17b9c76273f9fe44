package directory

import (
	"errors"
	"fmt"
	"testing"

	"github.com/larchkv/larch/internal/base/keyspace"
)

// candidate is a started node, as init sees it.
type candidate struct {
	profile Profile
	files   files
	before  func() error // is called ahead of each Prepare and Bootstrap
}

func candidates(n int) (all []*candidate) {
	for i := range n {
		all = append(all, &candidate{
			profile: Profile{Addr: fmt.Sprintf("a%02d", i), Zone: fmt.Sprint("z", i/2), Store: keyspace.StoreID{Disk: uint64(i + 1)}},
			files:   files{}, before: func() error { return nil },
		})
	}
	return all
}

func asBootstrappers(all ...*candidate) (bootstrappers []Bootstrapper) {
	for _, c := range all {
		bootstrappers = append(bootstrappers, c)
	}
	return bootstrappers
}

func (c *candidate) Profile() (p Profile, err error) {
	p = c.profile
	p.Prepared, err = PreparedPlan(c.files)
	return p, err
}

func (c *candidate) Prepare(plan BootstrapPlan) error {
	if err := c.before(); err != nil {
		return err
	}
	self, _ := c.Profile()
	return Prepare(c.files, self, plan)
}

func (c *candidate) Bootstrap(cluster uint64) error {
	if err := c.before(); err != nil {
		return err
	}
	if self, _ := c.Profile(); self.boundCluster() != cluster {
		return ErrOtherCluster
	}
	c.profile.Cluster = cluster
	return nil
}

// atStep has f run once, ahead of the nth Prepare or Bootstrap among some nodes.
func atStep(all []*candidate, n int, f func() error) {
	for _, c := range all {
		c.before = func() error {
			n--
			if n == -1 {
				return f()
			}
			return nil
		}
	}
}

func checkOneCluster(t *testing.T, all []*candidate) {
	t.Helper()
	for _, c := range all {
		if c.profile.Cluster == 0 || c.profile.Cluster != all[0].profile.Cluster {
			t.Errorf("%s is of cluster %d, and %s of %d", c.profile.Addr, c.profile.Cluster, all[0].profile.Addr, all[0].profile.Cluster)
		}
	}
}

var three = Settings{Replicas: 3}

func TestInitResumesFromAnyStep(t *testing.T) {
	for step := range 6 {
		all := candidates(3)
		atStep(all, step, func() error { return errors.New("cut off") })
		Init(asBootstrappers(all...), three, 11)
		if _, err := Init(asBootstrappers(all...), three, 13); err != nil && !errors.Is(err, ErrInitialized) {
			t.Errorf("after step %d: %v", step, err)
		}
		checkOneCluster(t, all)
		if _, err := Init(asBootstrappers(all...), three, 15); !errors.Is(err, ErrInitialized) {
			t.Errorf("once more: %v", err)
		}
	}
}

func TestRacingInitsBootstrapOneCluster(t *testing.T) {
	for step := range 6 {
		all := candidates(3)
		atStep(all, step, func() error {
			Init(asBootstrappers(all[2], all[1], all[0]), three, 13)
			return nil
		})
		Init(asBootstrappers(all...), three, 11)
		checkOneCluster(t, all)

		all = candidates(4)
		var rival error
		atStep(all, step, func() error {
			_, rival = Init(asBootstrappers(all[1:]...), three, 13)
			return nil
		})
		if _, err := Init(asBootstrappers(all[:3]...), three, 11); (err == nil) == (rival == nil) && all[3].profile.Cluster != 0 {
			t.Errorf("at step %d, inits that share nodes ended with %v and %v", step, err, rival)
		}
		checkOneCluster(t, all[1:3])
	}
}

func TestInitRefusesAndChangesNothing(t *testing.T) {
	all := candidates(4)
	Init(asBootstrappers(all[0]), three, 11)
	Init(asBootstrappers(all[1]), three, 13)
	for _, named := range [][]*candidate{{all[0], all[1]}, {all[0], all[2]}, all} {
		if _, err := Init(asBootstrappers(named...), three, 15); !errors.Is(err, ErrOtherCluster) {
			t.Errorf("got %v", err)
		}
	}
	if _, err := Init(asBootstrappers(all[2:]...), Settings{Replicas: 2}, 15); err == nil {
		t.Error("two replicas were accepted")
	}
	if len(all[2].files)+len(all[3].files) > 0 {
		t.Error("a node was prepared")
	}
}

func TestTheFirstRangesSpanZones(t *testing.T) {
	plan, _ := Init(asBootstrappers(candidates(6)...), three, 11)
	if got := plan.ranges()[1].String(); got != `r2@1 ["", end) {n1/1 n3/2 n5/3}` {
		t.Error(got)
	}
}

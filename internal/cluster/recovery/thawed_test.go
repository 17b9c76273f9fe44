package recovery

import (
	"testing"
	"time"

	"github.com/larchkv/larch/internal/cluster/directory"
)

// thawedAtOnce is a Cluster whose one node takes the order to freeze, and has been thawed by the next survey.
type thawedAtOnce struct{ now time.Time }

func (c *thawedAtOnce) Survey() (Survey, error) {
	return Survey{Reports: []*Report{{Cluster: 1, Node: directory.Node{ID: 1}, Running: true}}}, nil
}

func (c *thawedAtOnce) Sleep(d time.Duration) error {
	c.now = c.now.Add(d)
	return nil
}

func (c *thawedAtOnce) Send([]*Report, func(*Report) Order) error { return nil }
func (c *thawedAtOnce) Now() time.Time                            { return c.now }
func (c *thawedAtOnce) Random() uint64                            { return 1 }

func TestARunEndsWhenItsNodesAreThawed(t *testing.T) {
	c := new(thawedAtOnce)
	s, _ := c.Survey()
	began, run := c.now, &Run{Cluster: c}
	if _, err := run.freeze(takeCensus(s.Reports, Options{}), nil); err == nil {
		t.Fatal("a running node was taken for a frozen one")
	}
	if waited := c.now.Sub(began); waited > reportPatience {
		t.Errorf("the run waited %v for a node that had been thawed", waited)
	}
}

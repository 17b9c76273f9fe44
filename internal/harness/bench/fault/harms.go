package fault

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/chaos/links"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

const (
	// stutterSpell is how long a slow processor stops, and then runs: as in a container with half the CPU that it needs.
	stutterSpell = 50 * time.Millisecond
	// slowSync is added to each sync of a slow disk, which serves one at a time.
	slowSync = 50 * time.Millisecond
)

// down ends a node in some way, and starts it again.
func (in *Injector) down(end func(*devcluster.Node)) harm {
	return func(n *devcluster.Node) (func() error, error) {
		end(n)
		return func() error { return in.spawn(n) }, nil
	}
}

func freeze(n *devcluster.Node) (func() error, error) {
	n.Pause()
	return func() error { n.Resume(); return nil }, nil
}

// cutOff leaves the node within its clients' reach. A node that nobody can reach looks like a frozen one.
func (in *Injector) cutOff(n *devcluster.Node) (func() error, error) {
	heal := in.cluster.Load().Links().Impair(links.Impairment{Affects: func(from, to keyspace.NodeID) bool {
		return from == n.ID() || to == n.ID()
	}})
	return func() error { heal(); return nil }, nil
}

func stutter(n *devcluster.Node) (func() error, error) {
	var healed atomic.Bool
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for !healed.Load() {
			n.Pause()
			time.Sleep(stutterSpell)
			n.Resume()
			time.Sleep(stutterSpell)
		}
	})
	return func() error {
		healed.Store(true)
		stuttering.Wait()
		return nil
	}, nil
}

func slowDisk(n *devcluster.Node) (func() error, error) {
	return func() error { return delayDisk(context.Background(), n, 0) }, delayDisk(context.Background(), n, slowSync)
}

// delayDisk sets the node's failpoint for syncs.
func delayDisk(ctx context.Context, n *devcluster.Node, delay time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	body := strings.NewReader(fmt.Sprintf(`{"Delay": %d}`, delay))
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+n.HTTP+"/failpoints/disk", body)
	if err != nil {
		return err
	}
	request.Close = true // the node may be restarted between two calls
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New("the fault slow-disk needs a larch that was built with -tags failpoints, and no --certs")
	}
	return nil
}

package devcluster

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

// A child has a copy of every socket of ours until it has begun its own program.
func TestAPortThatWasFoundFreeIsNotKeptByAChild(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	defer starting.Wait()
	defer stop()
	for range 4 {
		starting.Go(func() {
			for ctx.Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
	for range 2000 {
		var c Cluster
		addr, err := c.freePort()
		if err != nil {
			t.Fatal(err)
		}
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			t.Errorf("something listens at %s", addr)
		}
		c.held[0].Close()
	}
}

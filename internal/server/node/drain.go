package node

import (
	"net"
	"time"
)

// A planned stop refuses no command. The node first tells the load balancers, and serves as usual until they have all
// heard. It then gives up its leaderships, takes no more connections, and closes each one when that is idle.

// grpcDrainLimit is how long gRPC's calls in flight have to end. An operator's may take far longer, and are cut off.
const grpcDrainLimit = time.Second

// warnBalancers has the probes fail, and returns once no load balancer sends the node new clients.
func (n *node) warnBalancers() {
	const lookPeriod = 10 * time.Millisecond
	n.leaving.Store(true)
	n.cfg.Logger.Info("stopping", "load_balancers_to_wait_for", n.balancers.unaware(time.Now()))
	for end := time.Now().Add(maxBalancerWait); n.balancers.unaware(time.Now()) > 0; time.Sleep(lookPeriod) {
		if time.Now().After(end) {
			n.cfg.Logger.Warn("not waiting any longer for a load balancer; have it probe more often", "waited", maxBalancerWait)
			return
		}
	}
}

// drainClients ends the connections of Redis and gRPC clients, once those have their answers. The Go client needs no
// such care, since it sends its commands to another node by itself.
func (n *node) drainClients() {
	n.listeners.resp.Close() // a client that cannot connect knows that its command was not run
	n.redis.Drain()
	close(n.redisDrained)

	// This comes last since it closes the port that peers dial too.
	n.port.Close()
	n.grpc.Drain(grpcDrainLimit)
	close(n.grpcDrained)
}

// drainingListener reports that it has been closed only once drained is, since a reactor then ends all its connections.
type drainingListener struct {
	net.Listener
	drained <-chan struct{}
}

func (l drainingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		<-l.drained
	}
	return socket, err
}

package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// Free ports are drawn from below those that the kernel gives to outgoing
// connections, one of which could otherwise take a port while its node is down.
const (
	firstFreePort = 10_000
	lastFreePort  = 16_384 // Linux begins at 32,768 by default, but some systems begin here
	portDraws     = 1000
)

// ports are a node's addresses. A node is known by them, so they are kept for as long as its data.
type ports struct {
	Addr string `json:"addr"`
	Resp string `json:"resp"`
	HTTP string `json:"http"`
}

// layOut returns the ports of the cluster in the folder, or chooses them for a new one.
func (c *Cluster) layOut() ([]ports, error) {
	var all []ports
	text, err := os.ReadFile(filepath.Join(c.cfg.Dir, portsFile))
	if err == nil {
		if err := json.Unmarshal(text, &all); err != nil || len(all) == 0 {
			return nil, fmt.Errorf("%s in %s is damaged: start again in an empty folder", portsFile, c.cfg.Dir)
		}
		for _, p := range all {
			c.claim(p.Addr)
			c.claim(p.Resp)
			c.claim(p.HTTP)
		}
		return all, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	nodes := cmp.Or(c.cfg.Nodes, 3)
	if nodes < max(1, c.cfg.Replicas) {
		return nil, fmt.Errorf("%d nodes are too few: ask for at least %d", nodes, max(1, c.cfg.Replicas))
	}
	for i := range nodes {
		p, err := c.choosePorts(i)
		if err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	// The first nodes are numbered in order of address. This puts n1 in the folder node1.
	slices.SortFunc(all, func(a, b ports) int { return cmp.Compare(a.Addr, b.Addr) })
	return all, c.writeJSON(portsFile, all)
}

func (c *Cluster) choosePorts(index int) (p ports, err error) {
	for i, addr := range []*string{&p.Addr, &p.Resp, &p.HTTP} {
		if c.cfg.BasePort == 0 {
			*addr, err = c.freePort()
		} else {
			*addr = loopback(c.cfg.BasePort + 3*index + i)
			if !unused(*addr) {
				err = fmt.Errorf("%s is taken or is no port: choose another base port, or none", *addr)
			}
		}
		if err != nil {
			return ports{}, err
		}
	}
	return p, nil
}

func (c *Cluster) freePort() (string, error) {
	for range portDraws {
		if addr := loopback(firstFreePort + rand.IntN(lastFreePort-firstFreePort)); c.claim(addr) && unused(addr) {
			return addr, nil
		}
	}
	return "", errors.New("found no free port on loopback")
}

// ClaimPorts keeps other local clusters off some consecutive free ports until release is called, and returns the first.
// It is for a cluster that is stopped and resumed, since a cluster's own claims end with its process.
func ClaimPorts(count int) (first int, release func(), err error) {
	var c Cluster
	release = func() {
		for _, claim := range c.held {
			claim.Close()
		}
		c.held = nil
	}
	for range portDraws {
		first = firstFreePort + rand.IntN(lastFreePort-firstFreePort-count)
		port := first
		for port < first+count && c.claim(loopback(port)) && unused(loopback(port)) {
			port++
		}
		if port == first+count {
			return first, release, nil
		}
		release()
	}
	return 0, nil, errors.New("found no free ports on loopback")
}

// claim keeps other local clusters off a TCP port, even while its node is
// down, by holding the UDP port of the same number.
func (c *Cluster) claim(addr string) bool {
	claim, err := net.ListenPacket("udp", addr)
	if err == nil {
		c.held = append(c.held, claim)
	}
	return err == nil
}

// unused does not try listening: a child that was starting just then would keep the port until it had begun its program.
func unused(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, time.Second)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

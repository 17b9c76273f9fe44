//go:build sdk

package test

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/redcon"
)

// A scripted node gives a reply as the Redis protocol has it, less the last line's end, or does one of these.
const (
	hangUp  = "hang up"
	freeze  = "freeze"  // The connection says no more.
	silence = "silence" // This command gets no reply, but the next is read.
)

// pause, within a reply, delays the rest of it by pauseTime.
const pause, pauseTime = "\x00", 100 * time.Millisecond

// homeCheck matches what a client asks a node that it has left. No script sees it.
var homeCheck = regexp.MustCompile(`^STOCK\.STATUS (.*) home$`)

const (
	tooOld   = "-TRYAGAIN\tsent too long ago"
	tryAgain = "-TRYAGAIN\tno majority"
	unknown  = "-UNKNOWN no answer came in time"
)

const firstTick = 1 << 42

// scripted is some nodes that greet as Larch's do, and answer other commands as a test says.
// They share one script, so it does not matter with which of them a client begins.
type scripted struct {
	addresses  []string
	listeners  []net.Listener
	cluster    atomic.Int64
	idWindowMs atomic.Int64
	tick       atomic.Int64               // If this is zero, the nodes are of a release that dates no writes.
	absent     atomic.Pointer[string]     // the addresses of nodes that are listed, and not scripted
	tls        atomic.Pointer[tls.Config] // If this is set, new connections use TLS.
	frozenHome atomic.Bool                // No node answers a homeCheck.
	checkedKey atomic.Pointer[string]     // that of the last homeCheck
	serving    atomic.Int64               // how many connections are still being read

	mu       sync.Mutex
	received []string
	nodes    []int      // which node received each
	dates    []int64    // what its connection had last said by CLIENT SENTAT
	sockets  []net.Conn // on which each came
	open     []net.Conn
}

// A script returns the reply to a command, given how many came before it. Several connections may call it at once.
type script func(command string, earlier int) string

// inTurn gives some replies in order, and the last for ever.
func inTurn(replies ...string) script {
	return func(_ string, earlier int) string { return replies[min(earlier, len(replies)-1)] }
}

func startScripted(t *testing.T, nodes int, answer script) *scripted {
	s := new(scripted)
	s.cluster.Store(rand.Int64()) // Another test may be given a port that this one has closed.
	s.idWindowMs.Store(time.Hour.Milliseconds())
	s.tick.Store(firstTick)
	for node := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		s.addresses, s.listeners = append(s.addresses, listener.Addr().String()), append(s.listeners, listener)
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go s.serve(conn, node, answer)
			}
		}()
	}
	t.Cleanup(s.kill)
	return s
}

// kill closes every port and connection.
func (s *scripted) kill() {
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.open {
		conn.Close()
	}
}

func (s *scripted) serve(conn net.Conn, node int, answer script) {
	s.mu.Lock()
	s.open = append(s.open, conn)
	s.mu.Unlock()
	s.serving.Add(1)
	defer s.serving.Add(-1)
	if config := s.tls.Load(); config != nil {
		conn = tls.Server(conn, config)
	}
	var date int64
	for reader := redcon.NewReader(conn); ; {
		read, err := reader.ReadCommand()
		if err != nil {
			return
		}
		command := strings.Join(each(read.Args, func(word []byte) string { return string(word) }), " ")
		reply := "+OK"
		switch {
		case strings.HasPrefix(command, "INFO"):
			reply = s.info()
		case strings.HasPrefix(command, "CLIENT SENTAT") && s.tick.Load() == 0:
			reply = hangUp
		case strings.HasPrefix(command, "CLIENT SENTAT"):
			date, _ = strconv.ParseInt(string(read.Args[2]), 10, 64)
			reply = fmt.Sprint(":", s.tick.Load())
		case homeCheck.MatchString(command):
			if s.checkedKey.Store(&homeCheck.FindStringSubmatch(command)[1]); s.frozenHome.Load() {
				reply = freeze
			}
		case !strings.HasPrefix(command, "CLIENT"):
			reply = answer(command, s.record(command, node, date, conn))
		}
		switch reply {
		case hangUp:
			conn.Close()
			return
		case freeze:
			return
		case silence:
			continue
		}
		for i, piece := range strings.Split(reply+"\r\n", pause) {
			if i > 0 {
				time.Sleep(pauseTime)
			}
			if _, err := fmt.Fprint(conn, piece); err != nil {
				return
			}
		}
	}
}

func (s *scripted) info() string {
	info := fmt.Sprintf("larch_cluster_id:%x\r\nlarch_id_window_ms:%d\r\n", s.cluster.Load(), s.idWindowMs.Load())
	if tick := s.tick.Load(); tick != 0 {
		info += fmt.Sprintf("larch_tick:%d\r\n", tick)
	}
	if absent := s.absent.Load(); absent != nil {
		info += fmt.Sprintf("larch_nodes:%s\r\n", *absent)
	}
	return fmt.Sprintf("$%d\r\n%s", len(info), info)
}

// useTLS has new connections use TLS, and returns the file of its authority.
func (s *scripted) useTLS(t *testing.T) (caFile string) {
	ca, node, _ := makeCertificates(t)
	pair, err := tls.LoadX509KeyPair(filepath.Join(node, "node.crt"), filepath.Join(node, "node.key"))
	must(t, err)
	s.tls.Store(&tls.Config{Certificates: []tls.Certificate{pair}})
	return filepath.Join(ca, "ca.crt")
}

func (s *scripted) record(command string, node int, date int64, socket net.Conn) (earlier int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.received, s.nodes = append(s.received, command), append(s.nodes, node)
	s.dates, s.sockets = append(s.dates, date), append(s.sockets, socket)
	return len(s.received) - 1
}

// log returns the commands so far, and the node that received each.
func (s *scripted) log() (commands []string, nodes []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.received), slices.Clone(s.nodes)
}

func (s *scripted) expectReceived(t *testing.T, want ...string) {
	t.Helper()
	if got, _ := s.log(); !slices.Equal(got, want) {
		t.Errorf("the nodes received %q, want %q", got, want)
	}
}

package main

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchkv/larch/internal/harness/bench"
	"github.com/larchkv/larch/internal/sys/netpoll"
)

type loadVerb struct {
	Nodes    []string      `help:"The nodes' addresses." required:"" placeholder:"HOST:PORT"`
	Rate     []float64     `help:"Commands a second, for one trial each." required:""`
	Clients  int           `help:"Each has a connection to every node." default:"${clients}"`
	Warmup   time.Duration `help:"Untimed traffic before each trial." default:"1s"`
	Duration time.Duration `help:"The length of a trial." default:"15s"`
	Patience time.Duration `help:"How long a connection's commands may gather behind unanswered ones." default:"3ms"`
	// JSON is for the comparison, which parses it. It is off since people read text more easily. Nothing was measured, and the journal has no entry on it.
	JSON bool `help:"Print each trial as JSON."`
}

const (
	sendPeriod = 250 * time.Microsecond
	// A command that has no reply this long after its trial's end is unanswered.
	grace = time.Second
)

// A stream is one client's connection to one node.
type stream struct {
	conn       net.Conn
	unanswered atomic.Int64

	unsent []byte // these two are the sender's
	sentAt time.Duration

	answered bench.Traffic // and this is the receiver's
}

// Run is called by kong.
func (v *loadVerb) Run() error {
	for _, rate := range v.Rate {
		t, err := v.trial(rate)
		if err != nil {
			return err
		}
		if !v.JSON {
			bench.Printer{To: os.Stdout}.Trial(t)
		} else if err := json.NewEncoder(os.Stdout).Encode(t); err != nil {
			return err
		}
	}
	return nil
}

// trial has connections of its own, so that no reply is left over from the one before.
func (v *loadVerb) trial(rate float64) (bench.Trial, error) {
	if rate <= 0 || v.Duration <= 0 || v.Clients <= 0 {
		return bench.Trial{}, errors.New("a trial needs a rate, a duration and clients")
	}
	var streams []*stream
	for i := range v.Clients * len(v.Nodes) {
		conn, err := dial(v.Nodes[i%len(v.Nodes)], helloClient)
		if err != nil {
			return bench.Trial{}, err
		}
		defer conn.Close()
		streams = append(streams, &stream{conn: conn, answered: bench.NewTraffic()})
	}
	began := time.Now().Add(v.Warmup)
	var receivers sync.WaitGroup
	for _, s := range streams {
		_ = s.conn.SetDeadline(began.Add(v.Duration + grace)) // fails only once closed
		receivers.Go(func() { s.receive(began) })
	}
	due := v.offer(streams, rate, began)
	receivers.Wait()

	t := bench.NewTrial(rate, v.Duration)
	t.Began, t.ElapsedSeconds, t.Unanswered = began.UTC(), v.Duration.Seconds(), due
	for _, s := range streams {
		t.Traffic.Add(&s.answered)
	}
	for _, h := range t.Traffic.Histograms {
		t.Unanswered -= h.TotalCount()
	}
	t.Judge()
	return t, nil
}

// offer has commands fall due at random moments, whatever has been answered, and returns how
// many did after the warm-up. Moments count from began, and so are negative in the warm-up.
func (v *loadVerb) offer(streams []*stream, rate float64, began time.Time) (timed int64) {
	woken := make(chan struct{}, 1)
	pause := netpoll.NewTimer(func() { woken <- struct{}{} }) // an idle process's own timers are up to a millisecond late
	defer pause.Close()
	for due, now := -v.Warmup, -v.Warmup; now < v.Duration+grace; {
		now = time.Since(began)
		for ; due < min(now, v.Duration); due += time.Duration(rand.ExpFloat64() * float64(time.Second) / rate) {
			var command [commandBytes]byte
			binary.LittleEndian.PutUint64(command[:], uint64(due))
			if rand.IntN(4) == 0 {
				command[writesAt] = 1
			}
			s := streams[rand.IntN(len(streams))]
			s.unsent = append(s.unsent, command[:]...)
			if due >= 0 {
				timed++
			}
		}
		for _, s := range streams {
			if len(s.unsent) > 0 && (s.unanswered.Load() == 0 || now-s.sentAt >= v.Patience) {
				s.unanswered.Add(int64(len(s.unsent) / commandBytes))
				_, _ = s.conn.Write(s.unsent) // a failure shows as unanswered commands
				s.unsent, s.sentAt = s.unsent[:0], now
			}
		}
		pause.Set(sendPeriod)
		<-woken
	}
	return timed
}

// receive times each reply from when its command fell due, until the connection fails or reaches its deadline.
func (s *stream) receive(began time.Time) {
	replies := bufio.NewReaderSize(s.conn, 64<<10)
	for reply := make([]byte, replyBytes); ; s.unanswered.Add(-1) {
		if _, err := io.ReadFull(replies, reply); err != nil {
			return
		}
		if due := time.Duration(binary.LittleEndian.Uint64(reply)); due >= 0 {
			s.answered.Record(reply[writesAt] == 1, time.Since(began)-due)
		}
	}
}

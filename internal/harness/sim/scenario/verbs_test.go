package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/sim/cluster"
	"github.com/larchkv/larch/internal/harness/sim/disk"
	"github.com/larchkv/larch/internal/server/core"
)

// verbs are described in the package comment. An empty answer is printed as "ok".
var verbs = map[string]func(*story, line) string{
	"cluster": func(*story, line) string { return "" },
	"add":     (*story).add, "reserve": (*story).reserve, "get": (*story).get, "answers": (*story).answers,
	"commit": onHold(command.Commit), "release-hold": onHold(command.Release), "extend": onHold(command.Extend), "del": (*story).del,
	"stock-set":      (*story).stockSet,
	"add-everywhere": (*story).addEverywhere, "flood": (*story).flood, "holds": (*story).listHolds,
	"merge": (*story).merge, "ranges": (*story).listRanges, "browse": (*story).browse,
	"split": (*story).split, "split-many": (*story).splitMany, "lead": (*story).lead, "change": (*story).change,

	"verify":  func(s *story, l line) string { s.Verify(s.rangeID(l), func(bool) {}); return "" },
	"recover": (*story).recover, "rebuild": each(rebuild),
	"say-moved": each(func(_ *story, m *cluster.Machine) { m.Moved = true }),
	"come-home": each(func(_ *story, m *cluster.Machine) { m.ComeHome() }),
	"forgive":   func(s *story, _ line) string { s.Forgive(); return "" },
	"drain":     setState(directory.Draining), "activate": setState(directory.Active),
	"remove-node": each((*story).removeNode),

	"grow": (*story).grow, "keep-busy": (*story).keepBusy,

	"power-down": each((*story).powerDown), "lend": each((*story).lend),
	"shut-down": each((*story).shutDown),
	"kill":      each(func(_ *story, m *cluster.Machine) { m.Kill() }),
	"power-off": each(func(_ *story, m *cluster.Machine) { m.LoseUnsynced() }),
	"start":     each(func(s *story, m *cluster.Machine) { m.Start(); s.Run(time.Millisecond) }),
	"pause":     each(func(_ *story, m *cluster.Machine) { m.Process().Pause() }),
	"resume":    each(func(_ *story, m *cluster.Machine) { m.Process().Resume() }),
	"suspend":   suspend(true), "wake": suspend(false),
	"isolate": each(func(s *story, m *cluster.Machine) { s.mends = append(s.mends, s.Isolate(m)) }),
	"cut":     (*story).cut, "partition": (*story).partition, "heal": (*story).heal,
	"hold": (*story).hold, "overtake": (*story).overtake, "release": (*story).release,
	"stall": (*story).stall, "unstall": each((*story).unstall), "crash": (*story).crash,
	"stall-rebalancers": (*story).stallRebalancers,

	"slow-disk":      eachFor(func(m *cluster.Machine, d time.Duration) { m.SlowSync = d }),
	"slow-replay":    eachFor(func(m *cluster.Machine, d time.Duration) { m.SlowReplay = d }),
	"late-flush":     eachFor(func(m *cluster.Machine, d time.Duration) { m.LateFlush = d }),
	"move":           (*story).move,
	"twin":           (*story).twin,
	"fall-back":      func(s *story, l line) string { s.machine(l, 0).FallBackTo(arg(l, "to", cluster.FirstBox)); return "" },
	"readdress":      each(func(s *story, m *cluster.Machine) { s.Readdress(m) }),
	"omit-moved":     each(func(_ *story, m *cluster.Machine) { m.Moved = false }), // readdress implies that flag
	"swap-addresses": func(s *story, l line) string { s.SwapAddresses(s.machine(l, 0), s.machine(l, 1)); return "" },
	"stage":          (*story).stage,
	"ask-copy":       func(s *story, l line) string { s.machine(l, 0).Ask(s.Staged[0]); return "" },
	"misjoin":        func(s *story, l line) string { s.Misjoin(s.machine(l, 0).ID, s.named(arg(l, "join", ""))); return "" },
	"superseded":     func(s *story, l line) string { return fmt.Sprint(s.machine(l, 0).Superseded, " times") },
	"fail-sync":      each(failSync),
	"copy-disk":      each(func(s *story, m *cluster.Machine) { s.copies[m] = m.Disk.Copy() }),
	"restore-disk":   each(func(s *story, m *cluster.Machine) { m.Disk = s.copies[m].Copy() }),
	"restore-files":  each((*story).restoreFiles),
	"empty-disk":     each(func(_ *story, m *cluster.Machine) { m.Disk = disk.New() }),
	"fill-disk":      each(func(_ *story, m *cluster.Machine) { m.Disk.Free = 1 << 20 }),
	"exhaust-disk":   each(func(_ *story, m *cluster.Machine) { m.Disk.Free = 0 }),
	"free-disk":      each(func(_ *story, m *cluster.Machine) { m.Disk.Free = m.Disk.Size / 2 }),
	"tamper":         (*story).tamper,
	"flip-bit":       harmFiles(func(s *story, d *disk.Disk, file string) { d.FlipBit(file, s.Uint64()) }),
	"lose-files":     harmFiles(func(_ *story, d *disk.Disk, file string) { d.Lose(file) }),
	"in-files":       (*story).inFiles,

	"run":       func(s *story, l line) string { s.Run(l.parseDuration(l.word(0))); return "" },
	"run-until": func(s *story, l line) string { s.Run(s.began + l.parseDuration(l.word(0)) - s.Now()); return "" },
	"await":     (*story).await, "count": (*story).count, "await-leader": (*story).awaitLeader,
	"forget-events": func(s *story, _ line) string { s.forgetEvents(); return "" },
	"leader":        func(s *story, l line) string { m, _ := s.Leader(s.rangeID(l)); return fmt.Sprint(m) },
	"ready":         func(s *story, l line) string { return fmt.Sprint(s.machine(l, 0).Ready()) },
	"await-ready": func(s *story, l line) string {
		s.Require("the node is ready", l.duration("within", limit), s.machine(l, 0).Ready)
		return ""
	},
	"needs-answer": func(s *story, l line) string {
		return fmt.Sprint(s.machine(l, 0).Member().AwaitsAnswerFrom(s.machine(l, 1).ID))
	},
	"leads": (*story).leads,
	"show":  (*story).show, "converge": (*story).converge,
}

func (s *story) add(l line) (answer string) {
	for range arg(l, "repeat", 1) {
		s.ids++
		add := command.Command{Op: command.StockAdd, N: arg[int64](l, "delta", 1), Force: l.HasArg("force")}
		add.ID = arg(l, "id", strconv.Itoa(s.ids))
		answer = s.send(l, add)
	}
	return answer
}

func (s *story) addEverywhere(l line) string {
	sent, answered, done := 0, 0, 0
	count := command.CallerFunc(func(c *command.Call) {
		answered++
		if c.Status == command.Done {
			done++
		}
	})
	for range arg(l, "repeat", 1) {
		for _, d := range s.Ranges()[1:] {
			sent++
			s.ids++
			add := command.Command{Op: command.StockAdd, N: 1, ID: strconv.Itoa(s.ids)}
			s.client.Submit([]*command.Call{{Request: command.Request{Key: d.Start + "!", Commands: []command.Command{add}}, Caller: count}})
		}
		s.Require("every answer comes", limit, func() bool { return answered == sent })
	}
	return fmt.Sprintf("%d of %d were done", done, sent)
}

// flood sends one node more writes at once than it admits.
func (s *story) flood(l line) string {
	const writes = 20_000
	answered, answers := 0, map[command.Status]int{}
	count := command.CallerFunc(func(c *command.Call) { answered++; answers[c.Status]++ })
	s.machine(l, 0).Do(func(m *core.Member) {
		for i := range writes {
			add := command.Command{Op: command.StockAdd, N: 1, ID: fmt.Sprint("flood", i)}
			m.Host.Submit([]*command.Call{{Request: command.Request{Key: l.key(), Commands: []command.Command{add}, Stamp: m.Ticks.Reading().Now}, Caller: count}})
		}
	})
	s.Run(0)
	refused := answers[command.Overloaded]
	s.Require("every answer comes", limit, func() bool { return answered == writes })
	return fmt.Sprintf("some are refused at once: %v\nthe rest are done: %v\nthe count is what was done: %v", refused > 0,
		answers[command.Done] == writes-refused, s.get(l) == fmt.Sprint("on_hand=", answers[command.Done]))
}

func (s *story) reserve(l line) (answer string) {
	c := command.Command{Op: command.Reserve, N: arg[int64](l, "qty", 1), M: l.duration("ttl", time.Hour).Milliseconds()}
	for i := range arg(l, "repeat", 1) {
		if c.ID = arg(l, "id", "hold"); i > 0 {
			c.ID += strconv.Itoa(i)
		}
		answer = s.send(l, c)
	}
	return answer
}

func onHold(op command.Op) func(*story, line) string {
	return func(s *story, l line) string {
		c := command.Command{Op: op, ID: arg(l, "id", "hold")}
		if op == command.Extend {
			c.M = l.duration("ttl", time.Hour).Milliseconds()
		}
		return s.send(l, c)
	}
}

func (s *story) del(l line) string {
	s.ids++
	return s.send(l, command.Command{Op: command.StockDel, ID: strconv.Itoa(s.ids)})
}

func (s *story) stockSet(l line) string {
	s.ids++
	set := command.Command{Op: command.StockSet, N: arg[int64](l, "count", 0), ID: strconv.Itoa(s.ids)}
	if answer := s.send(l, set); answer == "TRYAGAIN" {
		return answer
	}
	return s.get(l)
}

func (s *story) get(l line) string { return s.send(l, command.Command{Op: command.StockGet}) }

func (s *story) listHolds(l line) string { return s.send(l, command.Command{Op: command.Holds, N: 10}) }

func (s *story) send(l line, c command.Command) string {
	answer := new(string)
	call := &command.Call{Request: command.Request{Key: l.key(), Commands: []command.Command{c}}}
	call.Caller = command.CallerFunc(func(*command.Call) { *answer = describe(call) })
	if stamper := s.named(arg(l, "stamped-by", "")); stamper != nil {
		s.keepCopy(call, stamper)
		return s.lateCopy(l)
	}
	if l.HasArg("on-conn") {
		s.conn.Submit([]*command.Call{call})
	} else if via := s.named(arg(l, "via", "")); via != nil && via.Waiting() != nil {
		call.Finish(command.Unavailable) // as the APIs of a frozen node do
	} else if via != nil {
		via.Do(func(m *core.Member) {
			call.Nonce, call.Stamp = command.Nonce{Sender: 1, Serial: s.Uint64()}, m.Ticks.Reading().Now
			m.Host.Submit([]*command.Call{call})
		})
	} else if l.HasArg("staged") {
		s.Staged[0].Router().Submit([]*command.Call{call})
	} else if door := s.named(arg(l, "door", "")); door != nil {
		door.Router().Submit([]*command.Call{call})
	} else {
		s.client.Submit([]*command.Call{call})
	}
	if l.HasArg("background") {
		s.background = append(s.background, answer)
		s.Run(5 * time.Millisecond)
		return ""
	}
	s.Require("an answer comes", l.duration("within", limit), func() bool { return *answer != "" })
	return *answer
}

func describe(c *command.Call) string {
	switch {
	case c.Status.Retryable():
		return "TRYAGAIN"
	case c.Status != command.Done:
		return strings.ToUpper(c.Status.String())
	case c.Results[0].Code != command.OK:
		return c.Results[0].Code.String()
	case c.Commands[0].Op.Writes() && !c.Commands[0].Op.Grows():
		return "OK"
	case c.Commands[0].Op == command.Reserve:
		return fmt.Sprint("available=", c.Results[0].N)
	case c.Commands[0].Op == command.Holds:
		var left []time.Duration
		for _, item := range c.Results[0].Items {
			left = append(left, (time.Duration(item.M) * time.Millisecond).Round(time.Second))
		}
		return fmt.Sprint("left=", left)
	case c.Commands[0].Op == command.StockGet && c.Results[0].Held > 0:
		return fmt.Sprint("on_hand=", c.Results[0].N, " held=", c.Results[0].Held)
	}
	return fmt.Sprint("on_hand=", c.Results[0].N)
}

func (s *story) answers(l line) string {
	var answers []string
	for _, answer := range s.background {
		s.Require("an answer comes", limit, func() bool { return *answer != "" })
		answers = append(answers, *answer)
	}
	if s.background = nil; l.HasArg("sorted") {
		slices.Sort(answers)
	}
	return strings.Join(answers, "\n")
}

// insist gives an admin command to a range's leader until it succeeds.
func (s *story) insist(id func() keyspace.RangeID, give func(*core.Member, *keyspace.Descriptor, func(error))) {
	err, out := errors.New("the range has no leader"), false
	if !s.Await(10*time.Millisecond, limit, func() bool {
		if leader, status := s.Leader(id()); leader != nil && !out && err != nil {
			out = true
			leader.Do(func(m *core.Member) { give(m, status.Range, func(e error) { err, out = e, false }) })
		}
		return err == nil
	}) {
		s.Failf("an admin command was not carried out: %w\n%s", err, s.Describe())
	}
}

func (s *story) splitAt(key string) {
	s.insist(func() keyspace.RangeID { return s.RangeOf(key).ID },
		func(m *core.Member, _ *keyspace.Descriptor, done func(error)) { m.Split(key, done) })
}

func (s *story) split(l line) string {
	if !l.HasArg("background") {
		s.splitAt(l.word(0))
		return ""
	}
	leader, _ := s.Leader(s.RangeOf(l.word(0)).ID)
	leader.Do(func(m *core.Member) { m.Split(l.word(0), func(error) {}) })
	s.Run(50 * time.Millisecond)
	return ""
}

func (s *story) splitMany(l line) string {
	n, _ := strconv.Atoi(l.word(0))
	for i := range n {
		s.splitAt(fmt.Sprintf("k%03d", i+1))
	}
	return ""
}

func (s *story) lead(l line) string {
	to, id := s.machine(l, 0), s.rangeID(l)
	if leader, _ := s.Leader(id); l.HasArg("background") {
		leader.Do(func(m *core.Member) { m.Host.Transfer(id, to.ID) })
		return ""
	}
	s.Settle(s.Now()+limit, func() error {
		leader, status := s.Leader(id)
		if leader == to && status.Applied == status.Last {
			return nil
		}
		if leader != nil && leader != to {
			leader.Do(func(m *core.Member) { m.Host.Transfer(id, to.ID) })
		}
		return fmt.Errorf("%v does not lead r%d", to, id)
	})
	return ""
}

func (s *story) grow(l line) string {
	m := s.Add()
	m.Start()
	s.Require("the machine joins", limit, func() bool { return m.Member() != nil || l.HasArg("background") })
	return ""
}

// setState makes a verb that asks one node, once, to give another a state.
func setState(state directory.State) func(*story, line) string {
	return func(s *story, l line) (outcome string) {
		answered := false
		s.named(arg(l, "via", "n1")).Do(func(m *core.Member) {
			m.SetState(s.machine(l, 0).ID, state, func(err error) {
				if answered = true; err != nil {
					outcome = "failed"
				}
			})
		})
		s.Require("an answer comes", limit, func() bool { return answered })
		return outcome
	}
}

func (s *story) removeNode(gone *cluster.Machine) {
	s.insist(func() keyspace.RangeID { return keyspace.DirectoryRange },
		func(m *core.Member, _ *keyspace.Descriptor, done func(error)) {
			m.SetState(gone.ID, directory.Removed, done)
		})
}

func (s *story) await(l line) string {
	m, e := s.machine(l, 0), observe.Event(l.word(1))
	s.Require(fmt.Sprint(m, " raises ", e), limit, func() bool { return raised(m, e) > 0 })
	return ""
}

func (s *story) forgetEvents() {
	for _, m := range s.Machines {
		clear(m.Events)
		clear(m.DirectoryEvents)
	}
}

// raised leaves out the directory, which has a life of its own.
func raised(m *cluster.Machine, e observe.Event) int { return m.Events[e] - m.DirectoryEvents[e] }

func (s *story) count(l line) string {
	return strconv.Itoa(raised(s.machine(l, 0), observe.Event(l.word(1))))
}

func (s *story) leads(l line) string {
	status, _ := s.machine(l, 0).Replica(s.rangeID(l))
	return fmt.Sprint(status.Leading)
}

func (s *story) awaitLeader(l line) string {
	var leader *cluster.Machine
	s.Require("a leader is elected", limit, func() bool {
		leader, _ = s.Leader(s.rangeID(l))
		return leader != nil && leader != s.named(arg(l, "not", ""))
	})
	return ""
}

func (s *story) converge(l line) string {
	s.Settle(s.Now()+l.duration("within", limit), s.Lagging)
	if l.HasArg("repaired") {
		s.Settle(s.Now()+limit, s.NeedsRepair)
	}
	s.VerifyAll(s.Now() + limit)
	ranges := s.Ranges()[1:]
	if len(ranges) > 4 {
		return fmt.Sprint(len(ranges), " ranges: every replica is current, and the checksums match")
	}
	var out strings.Builder
	for _, d := range ranges {
		fmt.Fprintf(&out, "%v: %d replicas are current, and their checksums match\n", d.Span, len(d.Members))
	}
	return out.String()
}

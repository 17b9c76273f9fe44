//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// This file has the keepers: callers for trials, who have thousands of rows to themselves and wait for every outcome.
// So the model gives each answer beforehand, and no search is needed. The id window must outlast the trial.

// insistAll sends commands that bear repeating until each has a definite answer, and returns those attempts in order.
// Each has the Call of the first attempt, which may be the one that took effect. inDoubt has the keys on which some
// other attempt may have applied too.
func (t *Trial) insistAll(commands [][]string) (answers []*Op, inDoubt map[string]bool) {
	const patience, depth = 3 * time.Minute, 500
	answers, inDoubt = make([]*Op, len(commands)), map[string]bool{}
	for from := 0; from < len(commands); from += depth {
		for began := now(); ; time.Sleep(50 * time.Millisecond) {
			var places []int
			var missing [][]string
			for i := from; i < min(from+depth, len(commands)); i++ {
				if answers[i] == nil {
					places, missing = append(places, i), append(missing, commands[i])
				}
			}
			if t.abandoned.Load() {
				runtime.Goexit()
			}
			t.need("unanswered", now() < began+patience, len(missing), "commands like", missing[0])
			nodes := t.all()
			ops, _ := nodes[rand.IntN(len(nodes))].redis(never, missing...)
			answered := 0
			for i, o := range ops {
				if o.answered() {
					o.Call, answers[places[i]], answered = began, o, answered+1
				} else if o.Reply != "TRYAGAIN" {
					inDoubt[o.Words[1]] = true
				}
			}
			if answered == len(missing) {
				break
			}
		}
	}
	return answers, inDoubt
}

// expectAll is insistAll for commands whose answers are known.
func (t *Trial) expectAll(kind string, commands [][]string, want func(i int) string) {
	answers, _ := t.insistAll(commands)
	for i, o := range answers {
		t.expect(kind, o.Reply == want(i), "wanted", want(i), "and got", o.Reply, "in", o)
	}
}

func words(values ...any) (command []string) {
	for _, v := range values {
		command = append(command, fmt.Sprint(v))
	}
	return command
}

// meanwhile repeats each job in a goroutine of its own, until the function that it returns is called.
func (t *Trial) meanwhile(jobs ...func(*rand.Rand)) (finish func()) {
	var finished atomic.Bool
	var running sync.WaitGroup
	for _, job := range jobs {
		r := rand.New(rand.NewPCG(t.r.Uint64(), 0))
		running.Add(1)
		t.clerks.Go(func() {
			defer running.Done()
			for ; !finished.Load() && !t.abandoned.Load(); time.Sleep(20 * time.Millisecond) {
				job(r)
			}
		})
	}
	return func() { finished.Store(true); running.Wait() }
}

// inflict runs the faults one after another. Before each, one node is drawn to be the few. After each, the cluster
// must become whole, with equal checksums.
func (t *Trial) inflict(faults ...func()) {
	for _, fault := range faults {
		all := t.all()
		t.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		t.few, t.rest = all[:1], all[1:]
		t.wait(0.5, 1.5)
		fault()
		t.settle()
		t.verify()
	}
}

func (t *Trial) killAll() { t.on(t.all()).Kill() }

// writeCounts writes a file for larch import.
func (t *Trial) writeCounts(keys []string, count func(key string) int) (file string) {
	var csv []byte
	for _, key := range keys {
		csv = fmt.Appendf(csv, "%s,%d\n", key, count(key))
	}
	file = t.dir + "/counts.csv"
	must(os.WriteFile(file, csv, 0o644) == nil, file)
	return file
}

// expectExport requires the stock under a prefix to be exactly these counts.
func (t *Trial) expectExport(prefix string, want map[string]int) {
	exported := t.do("export", "--start", prefix, "--end", prefix+"~")
	wrong, listed := wrongRows(exported, want), strings.Count(exported, prefix)
	t.expect("export", wrong == 0 && listed == len(want), wrong, "of", len(want), "rows are wrong, and", listed, "are listed")
}

// A Keeper has some rows of stock, which begin as an import left them, and some plain values.
type Keeper struct {
	t             *Trial
	prefix        string
	stock, values []string
	valueBytes    []int
	touched       map[string]state      // the other rows of stock are as they were imported
	named         map[string][][]string // each key's commands that had ids
	// frozen has the values on which a write was in doubt. A late copy of it could undo a later write, so none is sent.
	frozen map[string]bool
	serial int
}

const importedCount = 1_000_000

// keep sets two keepers to work, on so many rows of stock each, and on plain values of these sizes.
// The function that it returns stops them, kills every node, and reads everything back.
func (t *Trial) keep(rows, ranges, values int, valueBytes ...int) (finish func()) {
	var keepers []*Keeper
	var jobs []func(*rand.Rand)
	var all []string
	split := []string{"split"}
	for number := range 2 {
		k := &Keeper{
			t: t, prefix: fmt.Sprint("kept/", number, "/"), valueBytes: valueBytes,
			touched: map[string]state{}, named: map[string][][]string{}, frozen: map[string]bool{},
		}
		for i := range rows {
			if k.stock = append(k.stock, fmt.Sprintf("%s%07d", k.prefix, i)); i%(2*rows/ranges) == 0 {
				split = append(split, k.stock[i])
			}
		}
		for i := range values {
			k.values = append(k.values, k.stock[i*rows/values]+"/value")
		}
		keepers, jobs, all = append(keepers, k), append(jobs, k.work), append(all, k.stock...)
	}
	t.do(split...)
	t.do(importing(t.writeCounts(all, func(string) int { return importedCount }))...)
	stop := t.meanwhile(jobs...)
	return func() {
		stop()
		t.inflict(t.killAll)
		for _, k := range keepers {
			k.readBack()
		}
		t.audit()
	}
}

func isValue(key string) bool { return strings.HasSuffix(key, "/value") }

func (k *Keeper) state(key string) state {
	s, touched := k.touched[key]
	if !touched && !isValue(key) {
		s, _ = s.apply(&Op{Words: words("STOCK.SET", key, importedCount, "import")})
	}
	return s
}

// work sends one command to each of some keys. Some are keys that it has used before.
func (k *Keeper) work(r *rand.Rand) {
	commands := map[string][]string{}
	for range 60 {
		key := pick(r, k.stock...)
		if r.IntN(2) == 0 {
			key = k.stock[r.IntN(200)*len(k.stock)/200]
		}
		commands[key] = k.stockCommand(r, key)
	}
	for range min(8, len(k.values)) {
		key := pick(r, k.values...)
		k.serial++
		set := words("SET", key, fmt.Sprintf("R%d:%d", k.serial, pick(r, k.valueBytes...)))
		if commands[key] = pick(r, set, set, set, words("DEL", key), words("GET", key)); k.frozen[key] {
			commands[key] = words("GET", key)
		}
	}
	k.send(slices.Collect(maps.Values(commands)))
}

func (k *Keeper) stockCommand(r *rand.Rand, key string) []string {
	if earlier := k.named[key]; earlier != nil && r.IntN(3) == 0 {
		command := pick(r, earlier...)
		if command[0] == "STOCK.RESERVE" && r.IntN(3) > 0 {
			return words(pick(r, "STOCK.COMMIT", "STOCK.RELEASE"), key, command[2])
		}
		return command
	}
	k.serial++
	command := pick(r, words("STOCK.GET", key), words("STOCK.HOLDS", key), words("EXISTS", key),
		words("STOCK.ADD", key, r.IntN(1e9), k.serial), words("STOCK.DEL", key, k.serial),
		words("STOCK.RESERVE", key, k.serial, 1+r.IntN(9), 24*time.Hour.Milliseconds()))
	if (&Op{Words: command}).named() {
		k.named[key] = append(k.named[key], command)
	}
	return command
}

// send judges the answers to commands, which must be on different keys.
func (k *Keeper) send(commands [][]string) {
	answers, inDoubt := k.t.insistAll(commands)
	for _, o := range answers {
		key := o.Words[1]
		after, want := k.state(key).apply(&Op{Words: o.Words, Call: o.Call})
		k.touched[key] = after
		if inDoubt[key] && o.is("SET", "DEL") {
			k.frozen[key] = true
		}
		deletedByEarlierCopy := o.is("DEL") && inDoubt[key] && o.Reply == ":0"
		k.t.expect("keeper-surprised", o.Reply == want || deletedByEarlierCopy, o, "and not", want)
	}
}

func (k *Keeper) readBack() {
	var reads [][]string
	for key := range k.touched {
		reads = append(reads, words(map[bool]string{true: "GET", false: "STOCK.GET"}[isValue(key)], key))
	}
	k.send(reads)
	want := map[string]int{}
	for _, key := range k.stock {
		if s := k.state(key); s.kind != "" {
			_, reply := s.apply(&Op{Words: words("STOCK.GET", key)})
			onHand, _, _ := counts(&Op{Words: words("STOCK.GET", key), Reply: reply})
			want[key] = int(onHand)
		}
	}
	k.t.expectExport(k.prefix, want)
	k.t.expect("too-few-cases", k.serial > 1000, k.serial)
}

//go:build sdk

package test

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The tests in this file use scripted nodes, which give each fault at an exact moment.

// shortMs is the timeout of a call that is meant to run out of time, after several attempts.
const shortMs = 3000

var add = call("stock_add", "kettle", 1, "d1")

const addSent = "STOCK.ADD kettle 1 d1"

func TestAnErrorSpeaksForEveryAttempt(t *testing.T) {
	commit, get := call("stock_commit", "kettle", "h"), call("stock_get", "kettle")
	stories := []struct {
		name     string
		request  request
		replies  []string
		want     string
		attempts int // or zero if the call goes on until its timeout
	}{
		{"retried", add, []string{tryAgain, "-TRYAGAIN busy", unknown, hangUp, ":7"}, result(7), 5},
		{"never applied", add, []string{tryAgain}, failure("TRYAGAIN"), 0},
		{"unknown, then refused for now", add, []string{unknown, tryAgain}, failure("UNKNOWN"), 0},
		{"broken, then refused for now", add, []string{hangUp, tryAgain}, failure("UNKNOWN"), 0},
		{"frozen, then refused for now", add, []string{freeze, tryAgain}, failure("UNKNOWN"), 0},
		{"frozen for good", add, []string{freeze}, failure("UNKNOWN"), 0},
		{"stale", add, []string{tryAgain, "-STALE held up", ":7"}, failure("STALE"), 2},
		{"unknown, then stale", add, []string{unknown, "-STALE held up", ":7"}, failure("UNKNOWN"), 2},
		{"too old, but never in doubt", add, []string{tooOld, ":7"}, result(7), 2},
		{"unknown, then too old", add, []string{unknown, tooOld, ":7"}, failure("UNKNOWN"), 2},
		{"the wrong type", commit, []string{"-WRONGTYPE no"}, failure("WRONGTYPE"), 1},
		{"unknown, then a recorded wrong type", add, []string{unknown, "-WRONGTYPE no"}, failure("WRONGTYPE"), 2},
		{"unknown, then the wrong type for a hold", commit, []string{unknown, "-WRONGTYPE no"}, failure("UNKNOWN"), 2},
		{"revoked", add, []string{tryAgain, "-NOAUTH\trevoked"}, failure("NOAUTH"), 2},
		{"unknown, then revoked", add, []string{unknown, "-NOAUTH revoked"}, failure("UNKNOWN"), 2},
		{"unknown, then forbidden", add, []string{unknown, "-NOPERM no"}, failure("UNKNOWN"), 2},
		{"unknown, then an error", add, []string{unknown, "-ERR no"}, failure("UNKNOWN"), 2},
		{"unknown, then a recorded refusal", add, []string{unknown, "-CONFLICT no"}, failure("CONFLICT"), 2},
		{"unknown, then no hold", commit, []string{unknown, "-NOHOLD no"}, failure("UNKNOWN"), 2},
		{"a code from a later release", add, []string{"-NOVEL perhaps"}, failure("UNKNOWN"), 1},
		{"a read is never in doubt", get, []string{hangUp}, failure("TRYAGAIN"), 0},
		{"trimmed", call("feed_read", "cursor"), []string{"-TRIMMED gone"}, failure("TRIMMED"), 1},
	}
	eachForm(t, func(t *testing.T, f form) {
		for _, story := range stories {
			t.Run(story.name, func(t *testing.T) {
				nodes := startScripted(t, 2, inTurn(story.replies...))
				s := settings{Addresses: nodes.addresses}
				if story.attempts == 0 {
					s.TimeoutMs = shortMs
				}
				if story.replies[0] == freeze { // that takes much of the timeout, and a starved client needs seconds to retry
					s.TimeoutMs *= 3
				}
				d, begun := f.start(t, s), time.Now()
				d.expect(story.request, story.want)
				took := time.Since(begun).Milliseconds()
				got, _ := nodes.log()
				if story.attempts == 0 && (len(got) < 2 || took < int64(s.TimeoutMs)/2 || took > int64(s.TimeoutMs)+shortMs) {
					t.Errorf("%d attempts in %d ms do not fill the timeout", len(got), took)
				} else if story.attempts > 0 && len(got) != story.attempts {
					t.Errorf("%d attempts, want %d", len(got), story.attempts)
				}
				if len(slices.Compact(got)) != 1 {
					t.Errorf("the attempts differ: %q", got)
				}
			})
		}
	})
}

func TestASlowRefusalIsNotRetriedIntoDoubt(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, func(string, int) string {
			time.Sleep(shortMs * 6 / 10 * time.Millisecond)
			return tryAgain
		})
		f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs}).expect(add, failure("TRYAGAIN"))
	})
}

func TestAWriteThatReachedNoNodeIsNotInDoubt(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 2, inTurn(":1"))
		d := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs})
		d.expect(add, result(1))
		nodes.kill()
		// Node.js takes several turns of its event loop to see a connection close. Until then a write is rightly in doubt.
		time.Sleep(time.Second)
		for range 3 {
			d.do(call("stock_get", 0)) // which is refused before it reaches any connection
		}
		d.expect(add, failure("TRYAGAIN"))
	})
}

func TestRetriesEndWithinTheIDWindow(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		const window = 2 * time.Second
		var nodes atomic.Pointer[scripted]
		var first, last atomic.Int64
		nodes.Store(startScripted(t, 1, func(_ string, earlier int) string {
			if last.Store(time.Now().UnixNano()); earlier == 0 {
				first.Store(last.Load())
				nodes.Load().idWindowMs.Store(window.Milliseconds()) // It was an hour when the client connected.
				return unknown
			}
			return tryAgain
		}))
		f.start(t, settings{Addresses: nodes.Load().addresses}).expect(add, failure("UNKNOWN"))
		if span := time.Duration(last.Load() - first.Load()); span == 0 || span >= window {
			t.Errorf("the attempts spanned %v, in an id window of %v", span, window)
		}
	})
}

// After an ordinary close, the kernel goes on sending for minutes, and a write could arrive after its id was forgotten.
// Here it is a full receive buffer that keeps a write in the client's kernel, as lost packets would.
func TestAnAbandonedConnectionDeliversNothingMore(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		for _, secure := range []bool{false, true} {
			release := make(chan struct{})
			nodes := startScripted(t, 1, func(string, int) string {
				<-release
				return silence
			})
			s := settings{Addresses: nodes.addresses, TimeoutMs: shortMs}
			if secure {
				s.CAFile = nodes.useTLS(t)
			}
			large := call("stock_add", strings.Repeat("k", 1<<20), 1, "d1")
			d := f.start(t, s)
			d.expect(batch(add, large), results(failure("UNKNOWN"), failure("UNKNOWN")))
			d.do(call("stock_get", 0)) // asyncio closes an aborted socket in its loop's next turn.
			close(release)
			eventually(t, func() error {
				if n := nodes.serving.Load(); n > 0 {
					return fmt.Errorf("%d connections are open", n)
				}
				return nil
			})
			if got, _ := nodes.log(); len(got) != 1 {
				t.Errorf("%d commands arrived, want only the first (TLS: %v)", len(got), secure)
			}
		}
	})
}

// Callers of asyncio often set their own limits, which cancel each call long before the client would give up.
func TestCancelledCallsDoNotHideAFrozenNode(t *testing.T) {
	t.Parallel()
	impatient := add
	impatient.CancelAfterMs = 400
	succeeds := func(t *testing.T, addresses []string) {
		d := asyncio.start(t, settings{Addresses: addresses})
		eventually(t, func() error {
			if o := d.do(impatient); o.code() != "OK" {
				return fmt.Errorf("calls still end with %v", o)
			}
			return nil
		})
	}
	t.Run("in use", func(t *testing.T) {
		var nodes atomic.Pointer[scripted]
		nodes.Store(startScripted(t, 2, func(_ string, earlier int) string {
			if _, by := nodes.Load().log(); by[earlier] == by[0] {
				return freeze
			}
			return ":1"
		}))
		succeeds(t, nodes.Load().addresses)
	})
	t.Run("at the start", func(t *testing.T) {
		frozen, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer frozen.Close()
		succeeds(t, append(startScripted(t, 2, inTurn(":1")).addresses, frozen.Addr().String()))
	})
}

// The timeout is below the silence after which any node counts as frozen. A starved client may find no time for its
// second attempt, so new clients try until one has.
func TestAShortTimeoutLeavesTimeForASecondNode(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		eventually(t, func() error {
			nodes := startScripted(t, 2, inTurn(freeze, ":1"))
			if o := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs}).do(add); o.code() != "OK" {
				return fmt.Errorf("a call to a frozen node ends with %v", o)
			}
			return nil
		})
	})
}

func TestAFrozenNodeIsLeftForGood(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 3, inTurn(freeze, ":1"))
		nodes.frozenHome.Store(true)
		d := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: 2 * shortMs})
		for range 3 {
			d.expect(add, result(1))
		}
		if _, by := nodes.log(); len(by) != 4 || slices.Contains(by[1:], by[0]) {
			t.Errorf("the attempts went to nodes %v, of which the first is frozen", by)
		}
	})
}

func TestAClientBeginsBesideDeadAndFrozenAddresses(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		frozen, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts its connections, and nobody reads them.
		must(t, err)
		defer frozen.Close()
		dead, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer dead.Close()
		go func() {
			for conn, err := dead.Accept(); err == nil; conn, err = dead.Accept() {
				conn.Close()
			}
		}()
		live := startScripted(t, 1, inTurn(":1"))
		addresses := []string{frozen.Addr().String(), dead.Addr().String(), live.addresses[0]}
		live.absent.Store(new(strings.Join(addresses[:2], ",")))
		f.start(t, settings{Addresses: addresses, TimeoutMs: shortMs}).expect(add, result(1))
	})
}

func TestALateReplyReachesNoOtherCall(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		release := make(chan struct{})
		nodes := startScripted(t, 1, func(command string, _ int) string {
			if command == addSent {
				<-release
				return ":111"
			}
			return ":222"
		})
		d := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs})
		d.expect(add, failure("UNKNOWN"))
		if f == asyncio {
			cancelled := add
			cancelled.CancelAfterMs = shortMs / 3
			d.expect(cancelled, `{"error": {"code": "TimeoutError"}}`)
		}
		time.AfterFunc(300*time.Millisecond, func() { close(release) }) // The next call has been sent by then.
		for range 3 {
			d.expect(call("stock_add", "cup", 1, "d2"), result(222))
		}
	})
}

func TestAWaitForTheFeedHoldsUpNoOtherCall(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		waiting, release := make(chan struct{}), make(chan struct{})
		nodes := startScripted(t, 1, func(command string, _ int) string {
			if command == addSent {
				return ":1"
			}
			close(waiting)
			<-release
			time.Sleep(shortMs * time.Millisecond) // A wait may outlast the timeout.
			return "*2\r\n$4\r\nnext\r\n*0"
		})
		d := f.start(t, settings{Addresses: nodes.addresses, TimeoutMs: shortMs})
		var reader sync.WaitGroup
		reader.Go(func() {
			read := request{Call: "feed_read", Args: []any{"cursor"}, Options: object{"wait_ms": 60_000}}
			d.expect(read, result(`{"cursor": "next", "events": []}`))
		})
		<-waiting
		d.expect(add, result(1))
		close(release)
		reader.Wait()
	})
}

func TestAClosedClientSendsNothing(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, inTurn(":1"))
		d := f.start(t, settings{Addresses: nodes.addresses})
		d.expect(add, result(1))
		d.expect(call("close"), result("null"))
		d.expect(add, failure("CLOSED"))
		nodes.expectReceived(t, addSent)
	})
}

func TestANodeThatJoinsAnotherClusterGetsNoCommand(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, inTurn(":1", hangUp, ":2"))
		d := f.start(t, settings{Addresses: nodes.addresses})
		d.expect(add, result(1))
		nodes.cluster.Store(0xb)
		d.expect(add, failure("UNKNOWN"))
		d.expect(add, failure("OTHERCLUSTER"))
		nodes.expectReceived(t, addSent, addSent)
	})
}

func TestABatchsRetriesKeepTheOrderOnEachKey(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		var mu sync.Mutex
		var applied []string
		faults := map[string][]string{"a1": {tryAgain, unknown}, "b1": {tryAgain, hangUp}, "move": {tryAgain}}
		nodes := startScripted(t, 2, func(command string, _ int) string {
			mu.Lock()
			defer mu.Unlock()
			words := strings.Fields(command)
			id := map[string]string{"STOCK.ADD": words[len(words)-1], "STOCK.ADJUST": words[1]}[words[0]]
			if due := faults[id]; len(due) > 0 {
				faults[id] = due[1:]
				return due[0]
			}
			if !slices.Contains(applied, id) {
				applied = append(applied, id)
			}
			return ":" + words[len(words)-2][:1]
		})
		f.start(t, settings{Addresses: nodes.addresses}).expect(batch(
			call("stock_add", "a", 1, "a1"), call("stock_add", "b", 2, "b1"), call("stock_add", "c", 3, "c1"),
			call("stock_add", showBytes([]byte("a")), 4, "a2"),
			call("stock_adjust", "move", [][]any{{"a", -1}, {"b", 1}, {"0", 1}}),
			call("stock_add", "b", 5, "b2"),
		), results(result(1), result(2), result(3), result(4), result("null"), result(5)))
		mu.Lock()
		defer mu.Unlock()
		if want := []string{"c1", "a1", "b1", "a2", "move", "b2"}; !slices.Equal(applied, want) {
			t.Errorf("the commands were applied as %q, want %q", applied, want)
		}
	})
}

func TestABatchSendsNothingBehindACommandInDoubt(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, inTurn(":1", "-CONFLICT no", unknown, tryAgain, "-NOPERM no", "-NOPERM no"))
		f.start(t, settings{Addresses: nodes.addresses}).expect(batch(
			call("stock_add", "a", 1, "1"), call("stock_add", "b", 1, "1"), call("stock_add", "c", 1, "1"),
			call("stock_add", "d", 1, "1"), call("stock_add", "c", 1, "2"),
		), results(result(1), failure("CONFLICT"), failure("UNKNOWN"), failure("NOPERM"), failure("TRYAGAIN")))
		nodes.expectReceived(t, each(strings.Split("abcdcd", ""), func(key string) string {
			return fmt.Sprint("STOCK.ADD ", key, " 1 1")
		})...)
	})
}

func TestAnUnorderedBatchIsOnePipeline(t *testing.T) {
	eachForm(t, func(t *testing.T, f form) {
		nodes := startScripted(t, 1, inTurn(tryAgain, ":1", ":2"))
		unordered := batch(add, call("stock_add", "kettle", 1, "d2"))
		unordered.Options = object{"ordered": false}
		f.start(t, settings{Addresses: nodes.addresses}).expect(unordered, results(result(2), result(1)))
		nodes.expectReceived(t, addSent, "STOCK.ADD kettle 1 d2", addSent)
	})
}

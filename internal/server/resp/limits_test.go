package resp

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/ticks"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/network/certs"
)

func TestGarbageGetsAnErrorAndAClose(t *testing.T) {
	s := serve(t, new(fake), Config{})
	for _, garbage := range []string{
		"*1\r\n$-5\r\n", "*1\r\n$9999999999999\r\n", "*99999999999\r\n", "*-1\r\n", "*\r\n", "*1\r\n+x\r\n", "*1\r\n$1\r\nxyz\r\n",
		"*" + strings.Repeat("0", 100), "$5 hello\r\n", "GET \"a\r\n", strings.Repeat("x", 1<<20), "POST / HTTP/1.1\r\n\r\nSET a 1\r\n",
		fmt.Sprintf("*1\r\n$%d\r\n", maxLength+1),
	} {
		c := s.dial(t)
		c.Write([]byte("PING\r\n" + garbage))
		c.expect("PONG", "-ERR", "closed")
	}
}

func TestCommandThatIsTooLargeIsSkipped(t *testing.T) {
	c, large := serve(t, new(fake), Config{Timeout: time.Hour}).dial(t), strings.Repeat("v", maxCommandBytes/2)
	for i, command := range []string{
		"SET a " + strings.Repeat(large, 4), "SET a " + large + " IFEQ " + large + " NX", "DEL" + strings.Repeat(" n", maxArguments),
		"SET a " + strings.Repeat(large, 33), "ECHO " + large + large,
	} {
		c.send("INCR n", command, "GET a", "INCR n")
		c.expect(fmt.Sprint(2*i+1), "-ERR", "nil", fmt.Sprint(2*i+2))
	}
}

func TestSkippingTakesNoMemory(t *testing.T) {
	p, input := parser{trusted: true}, encode("SET a "+strings.Repeat("v", 2*maxCommandBytes))
	for len(input) > 0 {
		n := copy(p.space(), input)
		p.filled(n)
		input = input[n:]
		p.next(maxCommandBytes)
		if claim, _ := p.announced(); cap(p.buf) > chunkBytes || claim > smallCommandBytes {
			t.Fatalf("a buffer of %d bytes, and a claim of %d", cap(p.buf), claim)
		}
	}
}

func TestTheListOfCommandsIsNotMadeForEachCaller(t *testing.T) {
	c := new(conn)
	if allocations := testing.AllocsPerRun(10, func() { c.commands(nil) }); allocations > 0 {
		t.Errorf("COMMAND makes %v allocations", allocations)
	}
}

func TestRepliesFollowAHalfClose(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t)
	c.send("INCR a", "INCR a")
	c.socket.CloseWrite()
	c.expect("1", "2", "closed")
}

func TestClientMaySendALongPipelineBeforeReading(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t)
	key, value := strings.Repeat("k", 1000), strings.Repeat("v", 1000)
	c.script("SET " + key + " " + value + " => OK")
	c.script(slices.Repeat([]string{"GET " + key + " => " + value}, 15_000)...) // more than the sockets hold, each way
}

func TestClientsThatNeverReadAreBounded(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, func(t *testing.T) {
		s := serveImpatiently(t, new(fake), Config{Budget: budget.New(128 << 20)}, 2*time.Second)
		modest := s.dial(t)
		modest.script("SET big " + strings.Repeat("v", 1<<20) + " => OK")
		flood := encode(slices.Repeat([]string{"GET big"}, 1000)...)
		for range 8 {
			c := s.dial(t)
			c.script("PING => PONG")
			go func() {
				for err := error(nil); err == nil; {
					_, err = c.Write(flood)
				}
			}()
		}
		eventually(t, "they are all closed", func() bool {
			modest.script("SET small 1 => OK")
			return s.Connections() == 1
		})
	})
}

func TestStalledClientsAreClosedAndIdleOnesAreNot(t *testing.T) {
	const timeout = 300 * time.Millisecond
	s := serveImpatiently(t, new(fake), Config{}, timeout)
	idle, stalled := s.dial(t), s.dial(t)
	idle.script("PING => PONG")
	stalled.Write([]byte("*2\r\n$3\r\nGET\r\n$1000000\r\n"))
	stalled.expect("closed")
	serveImpatiently(t, new(fake), Config{Gate: new(auth.Gate)}, timeout).dial(t).expect("closed")
	idle.script("PING => PONG")
}

func TestConnectionsAreBounded(t *testing.T) {
	s := serve(t, new(fake), Config{MaxConnections: 2})
	first := s.dial(t)
	first.script("PING => PONG")
	s.dial(t).script("PING => PONG")
	s.dial(t).expect("-ERR", "closed")
	first.Close()
	eventually(t, "the first is closed", func() bool { return s.Connections() == 1 })
	s.dial(t).script("PING => PONG")
}

// parseAll feeds a parser that many bytes at a time.
func parseAll(t *testing.T, input []byte, step int) (commands []string) {
	var p parser
	for total := len(input); ; {
		args, err := p.next(maxCommandBytes)
		switch {
		case err == errTooLarge:
			commands = append(commands, "too large")
		case err != nil:
			return append(commands, "error")
		case len(args) > 0:
			commands = append(commands, fmt.Sprintf("%q", args))
		case len(input) == 0:
			return commands
		default:
			n := copy(p.space(), input[:min(step, len(input))])
			p.filled(n)
			input = input[n:]
			if held := cap(p.buf) + p.bytes + argumentBytes*cap(p.args); held > 2*chunkBytes+32*total {
				t.Fatalf("%d bytes held for %d of input", held, total)
			}
		}
	}
}

func TestInlineCommands(t *testing.T) {
	for line, want := range map[string]string{
		`  a  b `: `["a" "b"]`, `a "b c" '' 'd"'`: `["a" "b c" "" "d\""]`, `"\n\"\\" a\n`: `["\n\"\\" "a\\n"]`,
		`a"b"`: "error", `"a"b`: "error", `"a\"`: "error", `'a\`: "error",
		`"caf\xc3\xA9" "\xg1\x4" "\a\b"`: `["café" "xg1x4" "\a\b"]`, `'C:\new\\x41\"\''`: `["C:\\new\\\\x41\\\"'"]`, "\ta\t'b'\t5\t": `["a" "b" "5"]`,
	} {
		if got := parseAll(t, []byte(line+"\r\n"), 1); len(got) != 1 || got[0] != want {
			t.Errorf("%s was read as %s", line, got)
		}
	}
}

// Memory stands for work here, since it does not depend on the machine.
func TestNoLineCostsMuchMoreThanItsLength(t *testing.T) {
	const lines = 100
	for _, word := range []string{" ", "a ", `"" `, `"\n" `, `"\xgg" `} {
		line := strings.Repeat(word, (maxInlineBytes-1)/len(word)) + "\n"
		p := parser{buf: []byte(strings.Repeat(line, lines))}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for len(p.buf) > 0 {
			if _, err := p.next(maxGreetingBytes); err != nil {
				t.Fatal(err)
			}
		}
		runtime.ReadMemStats(&after)
		if cost := int(after.TotalAlloc-before.TotalAlloc) / lines; cost > 64*len(line) {
			t.Errorf("a line of %q, %d bytes long, took %d", word, len(line), cost)
		}
	}
}

var seeds = []string{
	string(encode("SET a 1 IFEQ 2", "MGET a b", `RANGE "" z LIMIT 1`, "STOCK.RESERVE k h 1 1", "HELLO 3 AUTH a b SETNAME c")),
	"get 'a b'\r\n\r\nCLIENT SETNAME x\nSTOCK.HOLDS k AFTER h\nCONFIG GET *\nCOMMAND\nINFO\n*0\r\n", "*2\r\n$4000000\r\n",
}

func FuzzParser(f *testing.F) {
	for _, seed := range seeds {
		f.Add([]byte(seed), uint8(0))
	}
	f.Fuzz(func(t *testing.T, input []byte, step uint8) {
		if whole, cut := parseAll(t, input, len(input)), parseAll(t, input, int(step)+1); !slices.Equal(whole, cut) {
			t.Errorf("read whole: %v\nread in pieces: %v", whole, cut)
		}
	})
}

// FuzzConnection runs input through a whole connection. The fake panics on a request that is not valid.
func FuzzConnection(f *testing.F) {
	for _, seed := range seeds {
		f.Add([]byte(seed))
	}
	s := serve(f, new(fake), Config{})
	f.Fuzz(func(t *testing.T, input []byte) {
		c := s.dial(t)
		go func() {
			c.Write(input)
			c.socket.CloseWrite()
		}()
		if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the connection never ended")
		}
	})
}

// Or the first write after a quiet spell would be refused as too old.
func TestACommandIsNotStampedFromTheSilenceBeforeIt(t *testing.T) {
	f := new(fake)
	held := f.hold(func(*command.Call) bool { return true })
	s := serve(t, f, Config{})
	c := s.dial(t)
	c.script("PING => PONG")
	latest := s.tick(1)
	c.send("INCR a")
	call := next(t, held)
	if call.Stamp != latest {
		t.Errorf("it is stamped %v, though it was sent at %v", call.Stamp, latest)
	}
	f.finish(call)
	c.expect("1")
}

// A repeat must not look new because it waited in the socket while its connection was not read.
func TestCommandsAreStampedFromBeforeTheyWaitedInTheSocket(t *testing.T) {
	f := new(fake)
	held := f.hold(func(c *command.Call) bool { return c.Key == "stuck" || c.Key == "timed" })
	s := serve(t, f, Config{})
	c := s.dial(t)
	c.send(`INCR stuck`, `RANGE a b`) // a listing waits for all before it, and nothing is read meanwhile
	stuck := next(t, held)
	time.Sleep(100 * time.Millisecond)
	c.send(append(slices.Repeat([]string{"PING"}, 2000), "INCR timed")...)
	time.Sleep(100 * time.Millisecond)
	s.tick(1)
	f.finish(stuck)
	late := next(t, held)
	if late.Stamp != ticks.First {
		t.Errorf("it has the stamp %v, from after it was sent", late.Stamp)
	}
	f.finish(late)
	c.expect(append(append([]string{"1", "[]"}, slices.Repeat([]string{"PONG"}, 2000)...), "1")...)
}

// corked keeps what is written until it is next read, so that many TLS records arrive together.
type corked struct {
	net.Conn
	*bufio.Writer
}

func (c corked) Write(b []byte) (int, error) { return c.Writer.Write(b) }

func (c corked) Read(b []byte) (int, error) {
	c.Flush()
	return c.Conn.Read(b)
}

// What came before a pause may stay in TLS's buffers, or behind them, for long after it.
func TestWhatWaitsUnderTLSKeepsItsStamp(t *testing.T) {
	authority, folder := t.TempDir(), t.TempDir()
	if err := errors.Join(certs.NewAuthority(authority, time.Hour), certs.IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour)); err != nil {
		t.Fatal(err)
	}
	ring, err := certs.Open(folder, "127.0.0.1")
	if err != nil {
		t.Fatal(err)
	}
	f, s := new(fake), serveUnopened(t, Config{TLS: ring.API()})
	held := f.hold(func(c *command.Call) bool { return c.Writes() })
	s.open(f)
	for _, pings := range []int{0, 1000} {
		before := s.heard.Reading().Now
		c := s.dial(t)
		socket := corked{c.Conn, bufio.NewWriterSize(c.Conn, 64<<10)}
		c.Conn = tls.Client(socket, &tls.Config{InsecureSkipVerify: true})
		c.r.Reset(c.Conn)
		c.script("PING => PONG")

		c.send("SET stuck v", "RANGE a b") // a listing waits for all before it, and nothing is read meanwhile
		c.send(append(slices.Repeat([]string{"PING"}, pings), "SET timed v")...)
		socket.Flush()
		stuck := next(t, held)
		s.tick(1)
		f.finish(stuck)
		late := next(t, held)
		if late.Stamp == 0 || late.Stamp > before {
			t.Errorf("behind %d others, it has a later stamp", pings)
		}
		f.finish(late)
		c.expect(append(append([]string{"OK", "[]"}, slices.Repeat([]string{"PONG"}, pings)...), "OK")...)
	}
}

func TestACommandThatComesWithALateHandshakeIsNotLate(t *testing.T) {
	authority, folder := t.TempDir(), t.TempDir()
	err := errors.Join(certs.NewAuthority(authority, time.Hour), certs.IssueNode(authority, folder, []string{"127.0.0.1"}, time.Hour))
	ring, openErr := certs.Open(folder, "127.0.0.1")
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	c := serve(t, new(fake), Config{TLS: ring.API(), Timeout: DefaultTimeout}).dial(t)
	time.Sleep(DefaultTimeout + DefaultTimeout/8)
	c.Conn = tls.Client(corked{c.Conn, bufio.NewWriter(c.Conn)}, &tls.Config{InsecureSkipVerify: true})
	c.r.Reset(c.Conn)
	c.script("SET k v => OK")
}

// Connections share the buffers that they read into, so a command that waits must have left its own.
func TestAWaitingCommandIsNotOverwrittenByLaterInput(t *testing.T) {
	f := new(fake)
	held := f.hold(func(c *command.Call) bool { return c.Writes() })
	c := serve(t, f, Config{}).dial(t)
	long := strings.Repeat("k", maxSlabString+1)
	c.send("STOCK.ADD key 1 id", "SET "+long+" value IFEQ old")
	add, set := next(t, held), next(t, held)
	for i := range 16 { // whichever worker has the turn
		c.send(fmt.Sprint("SET other", i, " ", strings.Repeat("x", 1000)))
		f.finish(next(t, held))
	}
	got := []string{add.Key, add.Commands[0].ID, set.Key, set.Commands[0].Value, set.Commands[0].Expect}
	if want := []string{"key", "id", long, "value", "old"}; !slices.Equal(got, want) {
		t.Errorf("their strings have become %q", got)
	}
	f.finish(add)
	f.finish(set)
}

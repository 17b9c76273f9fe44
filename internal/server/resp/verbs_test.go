package resp

import (
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
)

func TestPlainValues(t *testing.T) {
	serve(t, new(fake), Config{}).dial(t).script(
		"GET a => nil", "set a 1 => OK", "SET a 2 NX => nil", "SET a 3 xx => OK", "SET a 4 IFEQ 9 => nil", "SET a 4 IFEQ 3 => OK",
		"INCR a => 5", "DECRBY a 7 => -2", "INCRBY a 3 => 1", "DECR a => 0", "SETNX b x => 1", "SETNX b y => 0", `SET c "" => OK`,
		"MGET a z b => [0 nil x]", "MGET a z stock b => -WRONGTYPE", "EXISTS a z a => 2", "GET stock => -WRONGTYPE",
		"MGET z stock => -WRONGTYPE",
		`RANGE "" "" => [[a 0] [b x] [c ]]`, "RANGE b c => [[b x]]", `RANGE a "" LIMIT 1 => [[a 0]]`, "RANGE c a => []",
		"DEL a a z => 1", "GET a => nil",
	)
}

func TestBadInputChangesNothing(t *testing.T) {
	f := new(fake)
	f.divert = func(c *command.Call) bool {
		t.Errorf("submitted %+v", c.Request)
		return false
	}
	c := serve(t, f, Config{}).dial(t)
	for _, bad := range []string{
		"FLUSHALL", "GET", "GET a b", `GET ""`, "DEL a " + strings.Repeat("k", 1025), "SET a " + strings.Repeat("v", 1<<20+1),
		"SET a 1 EX 5", "SET a 1 NX XX", "INCRBY a 1.5", `INCRBY a ""`, "INCRBY a 9223372036854775808", "DECRBY a -9223372036854775808",
		"STOCK.ADD a x id", `STOCK.ADD a 1 ""`, "STOCK.SET a -1 id", "STOCK.SET a 1 id IFEQ", "STOCK.RESERVE a h 0 1000",
		"STOCK.RESERVE a h 1 0", "STOCK.HOLDS a LIMIT 0", "STOCK.HOLDS a AFTER", "RANGE a b AFTER c", "SELECT 1", "CONFIG SET a b",
		"STOCK.ADD a -1 FORCE", "STOCK.SET a 5 force",
		"STOCK.GET a LONG", "STOCK.ADD a 1 id NOW", "STOCK.SET a 1 id FORCE IFEQ 1", `STOCK.STATUS a ""`, "STOCK.MGET",
		"STOCK.RESERVE a h 1 300000000000", "CART.RESERVE c 0 1000 a 1", "CART.RESERVE c 1 0 a 1", "CART.RESERVE c 1 9 a",
		"CART.RESERVE c 1 9 a 1 b 0", "CART.RESERVE c 1 9 a 1.5", "CART.RESERVE c 1 9" + strings.Repeat(" a 1", 257),
		"CART.SELL c 2", "CART.COMMIT c x", "STOCK.ADJUST t a 0", "CART.GET " + strings.Repeat("c", 129),
		"CLIENT TRACKING ON", "CLUSTER SLOTS",
	} {
		c.script(bad + " => -ERR")
	}
	c.script("EXEC => -ERR", "DISCARD => -ERR", "PING => PONG")
}

func TestNothingOfARefusedTransactionRuns(t *testing.T) {
	s := serveUnopened(t, Config{})
	early := s.dial(t)
	early.script("MULTI => OK")
	s.open(new(fake))
	early.script("INCR n => -ERR", "EXEC => -EXECABORT")

	c := s.dial(t)
	for _, end := range []string{"EXEC => -EXECABORT", "discard => OK"} {
		// The socket runs dry after each.
		for _, line := range []string{"multi => OK", "INCR n => -ERR", "MULTI => -ERR", "PING => -ERR", "INCR n => -ERR", end} {
			c.script(line)
		}
		c.script("GET n => nil")
	}
}

func TestADeleteThatNamesAStockRecordChangesNothing(t *testing.T) {
	serve(t, new(fake), Config{}).dial(t).script(
		"SET a 1 => OK", "SET b 1 => OK", "DEL a stock b => -WRONGTYPE", "MGET a b => [1 1]",
		"DEL a b a => 2", "SET b 2 => OK", "MGET a b => [nil 2]", "DEL b a => 1", "DEL a stock b => -WRONGTYPE")
}

func TestNumbersAndFlagsAreReadAsRedisReadsThem(t *testing.T) {
	serve(t, new(fake), Config{}).dial(t).script(
		"INCRBY n 007 => -ERR", "DECRBY n -01 => -ERR", "INCRBY n -0 => -ERR", "INCRBY n +1 => -ERR", "STOCK.ADD k 01 i => -ERR",
		"INCRBY n -92233720368547758080 => -ERR", "INCRBY n 0 => 0", "INCRBY n -9223372036854775808 => -9223372036854775808",
		"SET a 1 NX nx => OK", "SET a 2 NX NX => nil", "SET a 3 XX XX XX => OK", "SET a 4 XX XX NX => -ERR", "GET a => 3",
	)
}

func TestStockCommands(t *testing.T) {
	f := &fake{stock: command.Result{N: 7, Held: 2, Items: []command.Item{{Key: "h", N: 2, M: 900}}}}
	c := serve(t, f, Config{}).dial(t)
	for line, want := range map[string]command.Command{
		"STOCK.GET k => [7 2]":                         {Op: command.StockGet},
		"STOCK.ADD k -3 i => 7":                        {Op: command.StockAdd, N: -3, ID: "i"},
		"STOCK.SET k 5 i => OK":                        {Op: command.StockSet, N: 5, ID: "i"},
		"STOCK.SET k 5 i ifeq 4 => OK":                 {Op: command.StockSet, N: 5, ID: "i", If: command.IfEqual, M: 4},
		"stock.reserve k h 2 900 => 7":                 {Op: command.Reserve, N: 2, M: 900, ID: "h"},
		"STOCK.GET k short => [7 2 0]":                 {Op: command.StockGet},
		"STOCK.MGET k j k => [[7 2] [7 2] [7 2]]":      {Op: command.StockGet},
		"STOCK.ADD k -3 i force => 7":                  {Op: command.StockAdd, N: -3, ID: "i", Force: true},
		"STOCK.SET k 0 i IFEQ 0 FORCE => OK":           {Op: command.StockSet, ID: "i", If: command.IfEqual, Force: true},
		"STOCK.DEL k i => OK":                          {Op: command.StockDel, ID: "i"},
		"STOCK.EXTEND k h 900 => OK":                   {Op: command.Extend, M: 900, ID: "h"},
		"STOCK.COMMIT k h => OK":                       {Op: command.Commit, ID: "h"},
		"STOCK.RELEASE k h => OK":                      {Op: command.Release, ID: "h"},
		"STOCK.HOLDS k => [[h 2 900]]":                 {Op: command.Holds, N: math.MaxInt64},
		"STOCK.HOLDS k AFTER g LIMIT 4 => [[h 2 900]]": {Op: command.Holds, N: 4, ID: "g"},
	} {
		c.script(line)
		f.mu.Lock()
		if f.last != want {
			t.Errorf("%s: submitted %+v", line, f.last)
		}
		f.mu.Unlock()
	}
}

func TestErrorCodes(t *testing.T) {
	statuses := map[string]command.Status{
		"unknown": command.Unknown, "stale": command.Stale, "down": command.Unavailable, "busy": command.Overloaded, "full": command.DiskFull,
	}
	f := &fake{stock: command.Result{Code: command.Insufficient}}
	f.divert = func(c *command.Call) bool {
		key, servesReads := strings.CutPrefix(c.Key, "write-")
		status, fails := statuses[key]
		fails = fails && (c.Writes() || !servesReads)
		if fails {
			c.Finish(status)
		}
		return fails
	}
	s := serve(t, f, Config{})
	for _, lines := range [][]string{
		{"STOCK.ADD k -1 i => -INSUFFICIENT"},
		{"INCR stale => -STALE", "INCR down => -TRYAGAIN", "INCR busy => -TRYAGAIN", "INCR full => -TRYAGAIN"},
		{"INCR unknown => -UNKNOWN"},
		{"GET unknown => -TRYAGAIN", "MGET a down => -TRYAGAIN"},
		{"DEL missing down => -TRYAGAIN", "DEL missing stock => -WRONGTYPE", "DEL write-down write-unknown => -UNKNOWN"},
		{"SET a 1 => OK", "DEL a down => -TRYAGAIN", "DEL a unknown => -TRYAGAIN", "DEL stock a down => -WRONGTYPE", "GET a => 1", "DEL a write-down => -UNKNOWN"},
	} {
		s.dial(t).script(lines...)
	}
}

func TestHandshakes(t *testing.T) {
	c := serve(t, new(fake), Config{}).dial(t)
	c.script(
		"GET a => nil", "HELLO 4 => -NOPROTO",
		"HELLO 3 SETNAME me => [server larch version 7.0.0 proto 3 id 1 mode standalone role master modules []]",
		"GET a => null", "CLIENT GETNAME => me", "CLIENT SETINFO LIB-NAME x => OK", "SELECT 0 => OK", "AUTH anything => OK",
		"CONFIG GET save => [save ]", "COMMAND DOCS => []", "INFO cluster => txt:# Cluster\r\ncluster_enabled:0\r\n", "ECHO x => x",
	)
	c.Write([]byte("\r\nSET a \"b c\"\r\nget a\nQUIT\r\nPING\r\n"))
	c.expect("OK", "b c", "OK", "closed")
}

func TestTokens(t *testing.T) {
	var records tokenRecords
	s := serve(t, new(fake), Config{Gate: records.gate()})
	reader, till := records.issue(t, "reader", auth.Grant{Role: auth.Read}), records.issue(t, "till", auth.Grant{Role: auth.Write, Prefix: "s1/"})

	c := s.dial(t)
	c.script(
		"GET a => -NOAUTH", "PING => -NOAUTH", "INFO => -NOAUTH", "HELLO 3 => -NOAUTH", "AUTH "+reader+"x => -NOAUTH", "GET a => -NOAUTH",
		"AUTH "+reader+" => OK", "GET a => nil", "SET a 1 => -NOPERM", "STOCK.RELEASE a h => -NOPERM",
		"STOCK.EXTEND a h 1 => -NOPERM", "STOCK.DEL a i => -NOPERM",
		"AUTH default "+till+" => OK", "SET s1/a 1 => OK", "GET a => -NOPERM", "DEL s1/a s2/a => -NOPERM", "MGET s1/a s2/a => -NOPERM",
		"RANGE s1/ s10 => [[s1/a 1]]", `RANGE s1/ "" => -NOPERM`, "RANGE s1/ s2 => -NOPERM", "STOCK.HOLDS s2/a => -NOPERM",
	)
	records.revoke("till")
	c.script("GET s1/a => -NOAUTH")
	c.send("INCR s1/a")
	if line, _ := c.r.ReadString('\n'); !strings.HasPrefix(line, "-NOAUTH\t") {
		t.Errorf("redis-py would send a whole pipeline again for %q", line)
	}

	c = s.dial(t)
	c.send("SET a " + strings.Repeat("v", 2*maxGreetingBytes))
	c.expect("-ERR", "closed")
}

func TestOnFullDisksARefusalIsOnlyForItsOwnCommand(t *testing.T) {
	f := &fake{}
	f.divert = func(c *command.Call) bool {
		status := command.DiskFull
		c.Results = c.Results[:0]
		for _, cmd := range c.Commands {
			code := command.NoSpace
			if cmd.Op == command.Commit {
				status, code = command.Done, command.OK
			}
			c.Results = append(c.Results, command.Result{Code: code})
		}
		c.Finish(status)
		return true
	}
	c := serve(t, f, Config{}).dial(t)
	c.script("STOCK.RELEASE k x => -TRYAGAIN", "STOCK.COMMIT k h => OK")
	// A GET ends a request, so this sale waits behind one that is refused.
	c.script("STOCK.RELEASE k x => -TRYAGAIN", "GET k => -TRYAGAIN", "STOCK.COMMIT k h => OK")
}

func TestAValueThatIsRefusedBesideATransferIsToldWhy(t *testing.T) {
	f := &fake{divert: func(c *command.Call) bool {
		c.Results = append(c.Results[:0], command.Result{Code: command.Undecided})
		c.Finish(command.Done)
		return true
	}}
	c := serve(t, f, Config{}).dial(t)
	c.send("SET k v")
	if reply, _ := c.r.ReadString('\n'); !strings.HasPrefix(reply, "-TRYAGAIN") || !strings.Contains(reply, "a transfer") {
		t.Errorf("got %q", reply)
	}
}

func TestDeletesOfTheSameKeysShareTheirLooks(t *testing.T) {
	const rounds = 500
	f := new(fake)
	var calls atomic.Int32
	f.divert = func(*command.Call) bool { return calls.Add(1) < 0 }
	serve(t, f, Config{}).dial(t).script(slices.Repeat([]string{"SET a 1 => OK", "DEL a b => 1", "DEL b stock => -WRONGTYPE"}, rounds)...)
	if calls.Load() > rounds {
		t.Errorf("they took %d calls", calls.Load())
	}
}

func TestPlainCountersAreRefusedUnlessTheNodeAllowsThem(t *testing.T) {
	s := serveUnopened(t, Config{})
	s.cfg.PlainCounters = false
	s.open(new(fake))
	c := s.dial(t)
	c.script("SET n 5 => OK")
	for _, line := range []string{"INCR n", "decr n", "IncrBy n 2", "DECRBY n 2", "INCR"} {
		c.send(line)
		refusal, _ := c.r.ReadString('\n')
		namesBoth := strings.Contains(refusal, "STOCK.ADD") && strings.Contains(refusal, "--plain-counters")
		if !strings.HasPrefix(refusal, "-ERR ") || !namesBoth {
			t.Errorf("%s was answered %q", line, refusal)
		}
	}
	c.script("GET n => 5", "SET n 6 IFEQ 5 => OK", "SETNX n 7 => 0", "DEL n => 1")
}

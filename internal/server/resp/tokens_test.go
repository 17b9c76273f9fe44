package resp

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
)

// tokenRecords stands for the directory.
type tokenRecords struct{ sync.Map }

func (r *tokenRecords) gate() *auth.Gate {
	return &auth.Gate{Record: func(name string) command.Record {
		record, _ := r.LoadOrStore(name, "")
		return command.Record{Epoch: 1, Value: record.(string)}
	}}
}

func (r *tokenRecords) issue(t *testing.T, name string, g auth.Grant) string {
	token, record, err := auth.Issue(name, g)
	if err != nil {
		t.Fatal(err)
	}
	r.Store(auth.RecordPrefix+name, record)
	return token
}

func (r *tokenRecords) revoke(name string) { r.Store(auth.RecordPrefix+name, "") }

func TestATokenIsJudgedWhenItsCommandRuns(t *testing.T) {
	var records tokenRecords
	f := new(fake)
	held := f.hold(func(c *command.Call) bool { return c.Commands[0].Value == "first" })
	s := serve(t, f, Config{Gate: records.gate()})
	other := records.issue(t, "other", auth.Grant{Role: auth.Write})
	for _, test := range []struct{ behind, replies []string }{
		{[]string{"RANGE a z", "RANGE a z", "SET j stolen", "PING"}, []string{"-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH"}},
		{[]string{"SET k stolen", "GET k"}, []string{"-NOAUTH", "-NOAUTH"}},
		{[]string{"SET k stolen", "AUTH " + other, "GET k"}, []string{"-NOAUTH", "OK", "first"}},
	} {
		c := s.dial(t)
		c.script("AUTH " + records.issue(t, "stolen", auth.Grant{Role: auth.Write}) + " => OK")
		c.send("SET k first")
		first := next(t, held)
		c.send(append([]string{"SET marker first"}, test.behind...)...)
		marker := next(t, held)
		records.revoke("stolen")
		f.finish(marker)
		f.finish(first)
		c.expect(append([]string{"OK", "OK"}, test.replies...)...)
	}
}

func TestAWriteInDoubtIsNotSentAgainOnceItsTokenIsRevoked(t *testing.T) {
	var records tokenRecords
	f := new(fake)
	held := f.hold(func(*command.Call) bool { return true })
	c := serve(t, f, Config{Gate: records.gate()}).dial(t)
	c.script("AUTH " + records.issue(t, "stolen", auth.Grant{Role: auth.Write}) + " => OK")
	c.send("SET k stolen")
	call := next(t, held)
	records.revoke("stolen")
	call.Finish(command.Unknown)
	c.expect("-UNKNOWN", "closed")
	if len(held) > 0 {
		t.Error("it was sent again")
	}
}

func TestARevokedTokenClaimsNoMemory(t *testing.T) {
	var records tokenRecords
	memory := budget.New(tinyNodeBytes)
	c := serve(t, new(fake), Config{Gate: records.gate(), Budget: memory}).dial(t)
	c.script("AUTH " + records.issue(t, "stolen", auth.Grant{Role: auth.Read}) + " => OK")
	echo := encode("ECHO " + strings.Repeat("v", command.MaxValueBytes))
	c.Write(echo[:100])
	eventually(t, "it has memory", func() bool { return memory.Used() >= command.MaxValueBytes })
	records.revoke("stolen")
	c.Write(echo[100:200])
	eventually(t, "it has none", func() bool { return memory.Used() == 0 })
	c.Write(echo[200:])
	c.expect("-NOAUTH")
}

func TestAStrangerHasOnlyItsAllowance(t *testing.T) {
	memory := budget.New(tinyNodeBytes)
	p := pipeline{connQuota: connQuota{budget: memory, account: memory.TryPool.Open(allowanceBytes)}}
	for admitted := true; admitted && memory.Used() == 0; {
		admitted = p.enter((&task{login: nobody}).refuse("NOAUTH"))
	}
	if memory.Used() > 0 || p.parts == 0 {
		t.Errorf("its %d unread replies have %d bytes of the pool", p.parts, memory.Used())
	}
}

func TestAConnectionWhoseTokenIsRevokedIsClosed(t *testing.T) {
	var records tokenRecords
	c := serveImpatiently(t, new(fake), Config{Gate: records.gate()}, 2*time.Second).dial(t)
	c.script("AUTH " + records.issue(t, "stolen", auth.Grant{Role: auth.Read}) + " => OK")
	records.revoke("stolen")
	c.expect("closed")
}

func TestAHandshakeThatCannotBeJudgedIsNotTakenForAWrongPassword(t *testing.T) {
	var records tokenRecords
	token, unsure, unvouched := records.issue(t, "app", auth.Grant{Role: auth.Write}), records.gate(), records.gate()
	unsure.Sure = func() bool { return false }
	unvouched.Vouch = func(_ command.Credential, done func(bool)) { done(false) }
	for name, s := range map[string]testServer{
		"has not joined":     serveUnopened(t, Config{Gate: records.gate()}),
		"is unsure":          serve(t, new(fake), Config{Gate: unsure}),
		"has no second node": serve(t, new(fake), Config{Gate: unvouched}),
	} {
		for _, login := range []string{"AUTH ", "HELLO 3 AUTH default "} {
			c := s.dial(t)
			c.send(login+token, "INCR n")
			if reply, _ := c.r.ReadString('\n'); !strings.HasPrefix(reply, "-TRYAGAIN ") {
				t.Errorf("a node that %s answers %q", name, reply)
			}
			c.expect("closed")
		}
	}
}

func TestASecondNodeVouchesForAuthAndIsAskedOfEachCommand(t *testing.T) {
	var records tokenRecords
	f, gate := new(fake), records.gate()
	gate.Vouch = func(token command.Credential, done func(bool)) { go done(token.Record == auth.RecordPrefix+"good") }
	held := f.hold(func(*command.Call) bool { return true })
	s := serve(t, f, Config{Gate: gate})
	for _, login := range []string{"AUTH ", "HELLO 2 AUTH default "} {
		c := s.dial(t)
		c.send(login+records.issue(t, "stolen", auth.Grant{Role: auth.Write}), "SET k v")
		c.expect("-TRYAGAIN", "closed")
	}
	c := s.dial(t)
	c.send("AUTH "+records.issue(t, "good", auth.Grant{Role: auth.Write}), "SET k v", "RANGE a z")
	for range 2 {
		call := next(t, held)
		if call.Credential != (command.Credential{Record: auth.RecordPrefix + "good", Epoch: 1}) {
			t.Errorf("%v has the credential %v", call.Commands[0].Op, call.Credential)
		}
		f.finish(call)
	}
}

func TestANodeAnswersNoPingOnItsOwnWordForAToken(t *testing.T) {
	var records tokenRecords
	var alone atomic.Bool
	gate := records.gate()
	gate.Vouch = func(_ command.Credential, done func(bool)) { go done(!alone.Load()) }
	c := serve(t, new(fake), Config{Gate: gate}).dial(t)
	c.script("AUTH "+records.issue(t, "till", auth.Grant{Role: auth.Write})+" => OK", "PING => PONG")
	alone.Store(true)
	c.script("PING => -TRYAGAIN", "INFO => -TRYAGAIN")
	alone.Store(false)
	c.script("PING => PONG")
}

func TestOneVerdictServesAllThePingsThatCameBeforeIt(t *testing.T) {
	const pings = 100
	var records tokenRecords
	var verdicts atomic.Int64
	gate := records.gate()
	gate.Vouch = func(_ command.Credential, done func(bool)) { verdicts.Add(1); go done(true) }
	c := serve(t, new(fake), Config{Gate: gate}).dial(t)
	c.script("AUTH " + records.issue(t, "till", auth.Grant{Role: auth.Write}) + " => OK")
	c.send(slices.Repeat([]string{"PING"}, pings)...)
	if c.expect(slices.Repeat([]string{"PONG"}, pings)...); verdicts.Load() > pings/4 {
		t.Errorf("%d pings have awaited %d verdicts in turn", pings, verdicts.Load())
	}
}

func TestATokenThatIsSentAsACommandIsNotQuoted(t *testing.T) {
	token, _, err := auth.Issue("a", auth.Grant{Role: auth.Admin})
	if err != nil {
		t.Fatal(err)
	}
	if reply := unknownCommand(token); strings.Contains(reply, token[:12]) || !strings.Contains(reply, "AUTH") {
		t.Errorf("the reply is %s", reply)
	}
}

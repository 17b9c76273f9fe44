package cartdriver

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/harness/sim/world"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

// listedKeys is a range whose keys wait to be settled, and the router that takes commands to it.
type listedKeys struct {
	driver                 *Driver
	waiting                []carts.Appointment
	surveys, settles       int
	findings               int
	surveyTime             time.Duration
	backlogTo, backlogTime time.Duration
	latest                 time.Duration // how long after it was due any key was settled
}

func (r *listedKeys) Locate(*command.Request) *keyspace.Descriptor { return nil }

func (r *listedKeys) Submit(calls []*command.Call) {
	for _, c := range calls {
		r.settles++
		r.driver.cfg.Runtime.After(20*time.Millisecond, func() {
			r.settle(c.Key)
			c.Finish(command.Done)
		})
	}
}

func (r *listedKeys) settle(key string) {
	var update carts.Update
	update.Subject = carts.Subject{Key: key, Row: true}
	r.waiting = slices.DeleteFunc(r.waiting, func(a carts.Appointment) bool {
		if a.Key == key {
			r.latest = max(r.latest, r.driver.cfg.Runtime.Now()-a.Due)
		}
		return a.Key == key
	})
	r.driver.Update(1, []carts.Update{update}, carts.Tally{})
}

// survey finds what a range would. Its backlog is what was due before backlogTo, if that is not zero.
func (r *listedKeys) survey(scope carts.Scope, done func(carts.Survey)) {
	r.surveys++
	var found carts.Survey
	stretch := scope.Rest
	if scope.Before != 0 {
		stretch = carts.Stretch{From: at(max(scope.From, r.backlogTo, 1)), To: scope.Before}
	}
	var times []time.Duration
	for _, a := range r.waiting {
		if a.Due >= stretch.From.Due {
			times = append(times, a.Due)
		}
	}
	if slices.Sort(times); scope.Before != 0 && len(times) > scope.Limit {
		stretch.To = min(stretch.To, max(times[scope.Limit], times[0]+1))
	}
	if scope.Before != 0 && scope.From < r.backlogTo {
		found.Backlog = carts.Stretch{From: at(1), To: r.backlogTo}
	}
	for _, a := range r.waiting {
		if a.Due >= stretch.To && scope.Before != 0 {
			found.Later = found.Later.OrEarlier(a.Time)
		} else if stretch.From.Due <= a.Due && a.Due < stretch.To && a.Key >= stretch.Key {
			found.Soon = append(found.Soon, a)
		}
	}
	slices.SortFunc(found.Soon, func(a, b carts.Appointment) int { return cmp.Compare(a.Key, b.Key) })
	if len(found.Soon) > scope.Limit {
		stretch.Key = found.Soon[scope.Limit].Key
		found.Soon, found.Rest = found.Soon[:scope.Limit], stretch
	}
	slices.SortStableFunc(found.Soon, func(a, b carts.Appointment) int { return cmp.Compare(a.Due, b.Due) })
	r.findings += len(found.Soon)
	takes := r.surveyTime
	if scope.IsBacklog {
		takes = r.backlogTime
	}
	r.driver.cfg.Runtime.After(takes, func() { done(found) })
}

// at is a time in a range whose clock is the local one.
func at(due time.Duration) carts.Time { return carts.Time{Due: due, Expiry: due} }

func keyDueAt(key string, due time.Duration) carts.Appointment {
	return carts.Appointment{Subject: carts.Subject{Key: key, Row: true}, Time: at(due)}
}

func near() time.Duration { return 0 }

func TestACrowdBeyondItsDocketIsFoundOnceAndSettledOnce(t *testing.T) {
	const crowd, fitting, withdrawn, keyBytes = 4000, 1500, 100, 4
	const maxBytes = 2 * fitting * (docketItemBytes + keyBytes)
	w := world.New(1, nil)
	rt, r := w.Spawn(0), new(listedKeys)
	r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: maxBytes, RoundTrip: near})
	for i := range crowd {
		subject := carts.Subject{Key: fmt.Sprintf("%0*d", keyBytes, i), Row: true}
		r.waiting = append(r.waiting, carts.Appointment{Subject: subject, Time: at(rt.Now() + 5*time.Second)})
	}
	r.driver.Lead(1, r.survey)
	w.Run(4 * time.Second)
	for range withdrawn { // as their own writes would
		r.settle(r.waiting[0].Key)
	}
	if r.settles != 0 {
		t.Errorf("%d keys were settled before they were due", r.settles)
	}
	w.Run(6 * time.Second)
	if len(r.waiting) != 0 || r.settles != crowd-withdrawn || r.findings > crowd || r.driver.docketBytes != 0 {
		t.Errorf("after %d commands and %d findings, %d keys wait, and the docket has %d bytes",
			r.settles, r.findings, len(r.waiting), r.driver.docketBytes)
	}
	if r.surveys > 24 {
		t.Errorf("that took %d surveys", r.surveys)
	}
}

// A node with millions of open carts takes seconds to survey all its ranges.
func TestSlowSurveysMakeNoExpiryLate(t *testing.T) {
	const length, gap = 10 * time.Minute, 500 * time.Millisecond
	w := world.New(1, nil)
	rt, r := w.Spawn(0), &listedKeys{surveyTime: 10 * time.Second}
	r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: 1 << 20, RoundTrip: near})
	for due := 15 * time.Minute; due < 15*time.Minute+length; due += gap {
		r.waiting = append(r.waiting, keyDueAt(due.String(), rt.Now()+due))
	}
	r.driver.Lead(1, r.survey)
	w.Run(30 * time.Minute)
	if len(r.waiting) != 0 || r.latest > 100*time.Millisecond || r.surveys > int(length/(30*time.Second)) {
		t.Errorf("after %d surveys %d keys wait, and one was settled %v late", r.surveys, len(r.waiting), r.latest)
	}
}

func TestAKeyIsSettledForAHoldThatIsDueBeforeItsAppointment(t *testing.T) {
	w := world.New(1, nil)
	rt, r := w.Spawn(0), new(listedKeys)
	r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: 1 << 20, RoundTrip: near})
	r.driver.Lead(1, r.survey)
	w.Run(time.Minute)
	long, short := keyDueAt("k", rt.Now()+55*time.Second), keyDueAt("k", rt.Now()+15*time.Second)
	r.waiting = []carts.Appointment{short}
	short.Key = "" // a range names no key whose hold is not due soon
	r.driver.Update(1, []carts.Update{{Appointment: long}, {Appointment: short}}, carts.Tally{})
	if w.Run(time.Minute); len(r.waiting) != 0 || r.latest > 100*time.Millisecond {
		t.Errorf("%d keys wait, and one was %v late", len(r.waiting), r.latest)
	}
}

func TestWhatIsDueNowDoesNotWaitForTheBacklog(t *testing.T) {
	w := world.New(1, nil)
	rt, r := w.Spawn(0), &listedKeys{backlogTime: 5 * time.Second}
	r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: 4 << 10, RoundTrip: near})
	w.Run(time.Minute)
	r.backlogTo = rt.Now() - 5*time.Second
	const old, recent = 30, 100
	for i := range old + recent {
		due := rt.Now() + time.Duration(i-old)*20*time.Millisecond
		if i < old {
			due = time.Second
		}
		r.waiting = append(r.waiting, keyDueAt(fmt.Sprint(i), due))
	}
	r.driver.Lead(1, r.survey)
	if w.Run(2100 * time.Millisecond); len(r.waiting) != old || r.latest > 100*time.Millisecond {
		t.Errorf("%d keys wait, and one was %v late", len(r.waiting), r.latest)
	}
	if w.Run(time.Minute); len(r.waiting) != 0 || r.settles != old+recent {
		t.Errorf("after %d commands, %d keys wait", r.settles, len(r.waiting))
	}
}

// Surveys never go back by themselves, so the driver must remember whatever it has no room for.
func TestNoExpiryIsLostHoweverLittleMemoryTheDriverHas(t *testing.T) {
	for seed := range uint64(40) {
		w := world.New(seed, nil)
		rt, r, random := w.Spawn(0), new(listedKeys), rand.New(rand.NewPCG(seed, 0))
		r.surveyTime = time.Duration(random.IntN(100)) * time.Millisecond
		maxBytes := int64(2<<10) << random.IntN(6)
		workers := rt.Pool("driver", 1)
		r.driver = New(Config{Runtime: rt, Workers: workers, Router: r, MaxBytes: maxBytes, RoundTrip: near})
		r.driver.Lead(1, r.survey)
		for burst := range 30 {
			ttl, spread := time.Duration(random.IntN(90_000))*time.Millisecond, random.IntN(3)*2000+1
			for i := range random.IntN(100) {
				key := fmt.Sprint(random.Uint32(), "/", burst, "/", i)
				a := keyDueAt(key, rt.Now()+ttl+time.Duration(1+random.IntN(spread))*time.Millisecond)
				r.waiting = append(r.waiting, a)
				r.driver.Update(1, []carts.Update{{Appointment: a}}, carts.Tally{})
			}
			w.Run(time.Duration(random.IntN(3000)) * time.Millisecond)
		}
		if w.Run(2 * time.Minute); len(r.waiting) != 0 || r.latest > 5*time.Second || r.driver.docketBytes != 0 {
			t.Errorf("seed %d: %d keys wait, and one was %v late", seed, len(r.waiting), r.latest)
		}
	}
}

// crowdAt returns the survey of a range in which so many keys are due at one time.
func crowdAt(count int, due time.Duration) carts.SurveyFunc {
	return func(_ carts.Scope, done func(carts.Survey)) {
		var found carts.Survey
		for i := range count {
			subject := carts.Subject{Key: fmt.Sprint("crowd", i)}
			found.Soon = append(found.Soon, carts.Appointment{Subject: subject, Time: at(due)})
		}
		done(found)
	}
}

func TestSteadyExpiriesAreOnTimeBesideACrowdAndManyQuietRanges(t *testing.T) {
	const quietRanges, length, gap = 500, 15 * time.Second, 5 * time.Millisecond
	for _, dueInEach := range []int{0, 1} {
		w := world.New(1, nil)
		rt, r := w.Spawn(0), new(listedKeys)
		r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: 1 << 20, RoundTrip: near})
		afterTheTest := rt.Now() + 55*time.Second
		r.driver.Lead(2, crowdAt(20_000, afterTheTest))
		for i := range keyspace.RangeID(quietRanges) {
			r.driver.Lead(3+i, crowdAt(dueInEach, afterTheTest))
		}
		for due := gap; due < length; due += gap {
			subject := carts.Subject{Key: due.String(), Row: true}
			r.waiting = append(r.waiting, carts.Appointment{Subject: subject, Time: at(rt.Now() + due)})
		}
		w.Run(time.Millisecond)
		r.driver.Lead(1, r.survey)
		if w.Run(length + time.Second); len(r.waiting) != 0 || r.latest > 100*time.Millisecond {
			t.Errorf("with %d due in each quiet range, %d keys wait, and one was %v late",
				dueInEach, len(r.waiting), r.latest)
		}
	}
}

func TestDocketsThatAreCutToShareMemoryLoseNoExpiry(t *testing.T) {
	const crowds, maxBytes, longestItemBytes = 50, 64 << 10, docketItemBytes + 16
	w := world.New(1, nil)
	rt, r := w.Spawn(0), new(listedKeys)
	r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: maxBytes, RoundTrip: near})
	for i := range 200 { // all fit at first
		r.waiting = append(r.waiting, keyDueAt(fmt.Sprint(i), rt.Now()+firstLookahead/2))
	}
	r.driver.Lead(1, r.survey)
	for i := range keyspace.RangeID(crowds) {
		w.Run(time.Millisecond)
		if r.driver.docketBytes > maxBytes+crowds*longestItemBytes {
			t.Fatalf("beside %d crowds, the dockets take %d bytes", i, r.driver.docketBytes)
		}
		r.driver.Lead(2+i, crowdAt(1000, rt.Now()+55*time.Second))
	}
	if w.Run(20 * time.Second); len(r.waiting) != 0 || r.settles != 200 {
		t.Errorf("after %d commands, %d keys wait", r.settles, len(r.waiting))
	}
}

func TestFewerLongCartsThanShortOnesExpireAtOnce(t *testing.T) {
	begun := func(recordBytes int32) int {
		w := world.New(1, nil)
		rt, r := w.Spawn(0), new(listedKeys)
		r.driver = New(Config{Runtime: rt, Workers: rt.Pool("driver", 1), Router: r, MaxBytes: 4 << 20, RoundTrip: near})
		w.Run(5 * time.Second)
		for i := range 5000 { // they are so overdue that the pace is at its fastest
			subject := carts.Subject{Key: fmt.Sprint(i), Row: true}
			overdue := carts.Appointment{Subject: subject, Time: at(carts.AtOnce), RecordBytes: recordBytes}
			r.waiting = append(r.waiting, overdue)
		}
		r.driver.Lead(1, r.survey)
		w.Run(15 * time.Millisecond) // one tick has come, and no answer
		return r.settles
	}
	const longBytes = 16 << 10
	if short, long := begun(200), begun(longBytes); short < 2000 || long == 0 || long*longBytes > 1<<20 {
		t.Errorf("%d short carts have begun to expire, or %d long ones", short, long)
	}
}

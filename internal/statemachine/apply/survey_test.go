package apply

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/entry"
	"github.com/larchkv/larch/internal/storage/sortedrun"
	"github.com/larchkv/larch/internal/storage/statedb"
)

// tally is that of a key's range, once it has been counted.
func (n *node) tally(key string) carts.Tally {
	m := n.owner(key)
	if m.NeedsCount() {
		count := m.BeginCount()
		must(n.t, count.Run(func() {}))
		m.EndCount(count)
	}
	return m.news.tally
}

func reserveFor(ttl time.Duration, version int64, keys ...string) command.Command {
	var pairs []any
	for _, key := range keys {
		pairs = append(pairs, key, 1)
	}
	c := withLines(command.CartReserve, version, pairs...)
	c.M = ttl.Milliseconds()
	return c
}

// putInFiles moves all that the ranges have into files.
func (n *node) putInFiles() {
	for _, m := range n.machines {
		must(n.t, m.Save())
	}
	n.compact()
}

// survey makes one, and returns how many pairs it has read, to the nearest thousand below.
func (n *node) survey(m *Machine, scope carts.Scope) (found carts.Survey, pairs int) {
	found, err := m.Surveyor(scope).Run(func() { pairs += 1024 })
	must(n.t, err)
	return found, pairs
}

// surveyAll goes through all of a range's work as a driver would, and calls between after each survey.
func (n *node) surveyAll(
	m *Machine, limit int, between func(),
) (due map[carts.Subject]time.Duration, unsettled []string) {
	m.ReportCarts(true)
	defer m.ReportCarts(false)
	due = map[carts.Subject]time.Duration{}
	for from := firstKeyOfAll; from != ""; between() {
		found, _ := n.survey(m, carts.Scope{UnsettledFrom: from, Limit: limit})
		unsettled, from = append(unsettled, found.Unsettled...), found.NextUnsettled
	}
	var rests []carts.Stretch
	for from := (carts.Time{Due: carts.AtOnce}); from.Due != 0 || len(rests) > 0; between() {
		scope := carts.Scope{Limit: limit}
		if len(rests) > 0 {
			scope.Rest, rests = rests[0], rests[1:]
		} else {
			scope.From, scope.Before, from = from.Expiry, from.Due+carts.Lookahead, carts.Time{}
		}
		found, _ := n.survey(m, scope)
		for _, a := range found.Soon {
			due[a.Subject] = a.Expiry
		}
		rests = slices.DeleteFunc(append(rests, found.Rest, found.Backlog), carts.Stretch.IsEmpty)
		if isBacklog := scope.Before == 0 && scope.Rest.To < m.meta.Clock; !isBacklog {
			from = from.OrEarlier(found.Later)
		}
	}
	return due, unsettled
}

const firstKeyOfAll = "\x00"

// shop is a node that takes random commands.
type shop struct {
	*node
	random   *rand.Rand
	versions int64
}

// keyOf returns a key or the name of a cart, in one of two stores.
func (s *shop) keyOf(store int, kind string, among int) string {
	return fmt.Sprintf("%c/%s/%04d", 'a'+store, kind, s.random.IntN(among))
}

func (s *shop) sendSome() {
	for range s.random.IntN(150) {
		store := s.random.IntN(2)
		cart := s.keyOf(store, "cart", 600)
		ttl := time.Duration(1+s.random.IntN(40)) * time.Duration(1+s.random.IntN(3)) * time.Second
		switch s.versions++; s.random.IntN(10) {
		case 0:
			s.send(s.request(cart, command.Command{Op: command.CartRelease}))
		case 1:
			s.run(s.keyOf(store, "key", 20), holdFor(fmt.Sprint(s.versions), 1, ttl))
		case 2: // which stays unsettled, if the stores are in two ranges
			s.send(s.request(cart, reserveFor(ttl, s.versions, s.keyOf(1-store, "key", 20))))
		default:
			s.send(s.request(cart, reserveFor(ttl, s.versions, s.keyOf(store, "key", 20), s.keyOf(store, "key", 20))))
		}
	}
}

// check compares what the tags find in a range with what a scan of all its pairs does.
func (s *shop) check(m *Machine) {
	wantDue, wantHolds := map[carts.Subject]time.Duration{}, map[string][]string{}
	var wantUnsettled []string
	var wantTally carts.Tally
	must(s.t, m.trees.Scan(statedb.Carts, statedb.Carts.Bounds(m.meta.Range.Span), func(name, value []byte) bool {
		key, cart := statedb.SplitName(slices.Clone(name))
		_, encoded := statedb.SplitTimestamp(value)
		var r carts.Record
		switch {
		case statedb.IsShortName(name):
			wantDue[carts.Subject{Key: key, Row: true}], _ = decodeListed(value)
		case statedb.IsLineName(name):
			if line, _ := carts.DecodeLine(encoded); line.Held > 0 {
				wantHolds[key] = append(wantHolds[key], cart)
			}
		default:
			must(s.t, r.Decode(key, string(encoded)))
			if wantDue[carts.Subject{Key: key}] = r.TendAfter(); r.Expiry() != 0 {
				wantTally.OpenCarts++
			}
			if !r.Settled() {
				wantUnsettled = append(wantUnsettled, key)
			}
			for _, it := range r.Items {
				if r.Embedded && it.Held > 0 {
					wantHolds[it.Key] = append(wantHolds[it.Key], key)
				}
			}
		}
		return true
	}))
	maps.DeleteFunc(wantDue, func(_ carts.Subject, expiry time.Duration) bool { return expiry == 0 })
	due, unsettled := s.surveyAll(m, 2<<s.random.IntN(9), func() {
		if s.random.IntN(20) == 0 {
			s.putInFiles()
		}
	})
	if !maps.Equal(due, wantDue) || !slices.Equal(unsettled, wantUnsettled) {
		s.t.Fatalf("surveys find %v and %v, and a scan %v and %v", due, unsettled, wantDue, wantUnsettled)
	}
	if tally := s.tally(statedb.FirstKey(m.meta.Range.Span)); tally != wantTally {
		s.t.Fatalf("%v has the tally %+v, not %+v", m.meta.Range, tally, wantTally)
	}
	key := s.keyOf(s.random.IntN(2), "key", 20)
	slices.Sort(wantHolds[key])
	if holds, _ := s.cartsOn(key); s.owner(key) == m && !slices.Equal(holds, wantHolds[key]) {
		s.t.Fatalf("%s is in the carts %v, not %v", key, wantHolds[key], holds)
	}
}

// cartsOn lists those of a key, and returns how many pairs that has read, to the nearest thousand below.
func (n *node) cartsOn(key string) (names []string, pairs int) {
	call := &command.Call{Request: n.request(key, command.Command{Op: command.Holds, N: 1000})}
	page, err := n.owner(key).OpenHolds(call, -time.Hour)
	if must(n.t, err); page != nil {
		must(n.t, page.Read(func() { pairs += 1024 }))
	}
	if call.Status != command.Done {
		n.t.Fatalf("the listing of %s is %v", key, call.Status)
	}
	for _, hold := range call.Results[0].Items {
		if hold.M == command.EndsWithCart {
			names = append(names, hold.Key)
		}
	}
	return names, pairs
}

// resnapshot replaces a range with a snapshot of itself, which is for a span.
func (n *node) resnapshot(m *Machine, byFiles bool, span keyspace.Span) {
	view, err := m.View()
	must(n.t, err)
	defer view.Close()
	if byFiles {
		view.CopyFiles(math.MaxInt64)
	}
	meta, desc := view.Meta.Clone(), *m.meta.Range
	desc.Span, meta.Range = span, &desc
	staging := n.env.Store.Stage(meta)
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast, err = view.Next(nil, 3000)
		must(n.t, err)
		must(n.t, staging.Add(chunk, isLast))
	}
	m.Close()
	must(n.t, staging.Install())
	n.machines[slices.Index(n.machines, m)], err = Open(n.env, meta)
	must(n.t, err)
}

// restartAs restarts the node, with a build that gives files tags, or with an earlier one.
func (n *node) restartAs(lacksTags bool) {
	for _, m := range n.machines {
		must(n.t, m.Save())
	}
	must(n.t, n.env.Store.Flush())
	n.lacksTags = lacksTags
	n.crash()
}

func TestTagsFindWhatAScanDoesWhateverBecomesOfTheFiles(t *testing.T) {
	for seed := range uint64(4) {
		s := &shop{node: newNode(t, 1<<20), random: rand.New(rand.NewPCG(seed, 0))}
		s.fileBytes = 500 << (2 * seed)
		s.restartAs(false)
		s.switchedTo(formats.V11 + formats.Version(seed%2))
		for i := range 40 {
			s.run(fmt.Sprintf("%c/key/%04d", 'a'+i%2, i/2), add("delivery", 1e6))
		}
		for range 40 {
			s.sendSome()
			switch m := s.machines[s.random.IntN(len(s.machines))]; s.random.IntN(8) {
			case 0:
				s.restartAs(s.random.IntN(3) == 0)
			case 1:
				s.resnapshot(m, s.random.IntN(2) == 0, m.meta.Range.Span)
			case 2:
				s.splitOrMerge()
			case 3:
				s.pass(time.Duration(s.random.IntN(15_000)) * time.Millisecond)
			default:
				s.putInFiles()
			}
			for _, m := range s.machines {
				s.check(m)
			}
		}
	}
}

func (s *shop) splitOrMerge() {
	if len(s.machines) == 1 {
		m, boundary := s.machines[0], []string{"b", "a/key"}[s.random.IntN(2)]
		split := entry.AdminCommand{Kind: entry.Split, Epoch: m.meta.Range.Epoch, Key: boundary}
		split.Child = keyspace.FirstRange + keyspace.RangeID(s.versions)
		s.commit(m, split.Append(nil, s.header(m)), nil)
		return
	}
	s.putInFiles() // so that neither has the other's keys
	s.mergeAt(s.machines[0].meta.Range.End)
}

// crowded returns a node that has so many carts in files, on the key k. They are due in an hour.
func crowded(t *testing.T, count int) *node {
	n := oneStore(t)
	n.run("k", add("more", 1e6))
	n.reserveMany(count, "cart/%05d", time.Hour)
	n.putInFiles()
	return n
}

func (n *node) reserveMany(count int, pattern string, ttl time.Duration) {
	var calls []*command.Call
	for i := range count {
		calls = append(calls, &command.Call{Request: n.request(fmt.Sprintf(pattern, i), reserveFor(ttl, 1, "k"))})
	}
	for some := range slices.Chunk(calls, 1000) {
		n.commit(n.owner("k"), entry.AppendWrites(nil, n.header(n.owner("k")), some), some)
	}
}

// firstScope is what a new leader asks for.
func firstScope(m *Machine) carts.Scope {
	m.ReportCarts(true)
	return carts.Scope{Before: m.env.Runtime.Now() + 3*time.Second, UnsettledFrom: firstKeyOfAll, Limit: 1000}
}

func TestANewLeaderAndAListingReadNoneOfTheOtherCarts(t *testing.T) {
	n := crowded(t, 10_000)
	n.send(n.request("cart/05000+", reserveFor(time.Second, 1, "z")))
	n.putInFiles()
	n.restartAs(false)
	if found, pairs := n.survey(n.owner("k"), firstScope(n.owner("k"))); len(found.Soon) != 1 || pairs > 0 {
		t.Errorf("a survey reads %d pairs, and finds %+v", pairs, found)
	}
	if names, pairs := n.cartsOn("z"); len(names) != 1 || pairs > 0 {
		t.Errorf("a listing reads %d pairs, and finds %v", pairs, names)
	}
}

func TestTheSurveysOfACrowdReadEachCartAboutOnce(t *testing.T) {
	const crowd = 10_000
	n := crowded(t, crowd)
	n.reserveMany(crowd, "a/%05d", time.Second)
	n.putInFiles()
	m := n.owner("k")
	scope, found, pairs := firstScope(m), 0, 0
	scope.Limit = 2500
	for before, later := scope.Before, (carts.Time{}); scope.Before != 0 || !scope.Rest.IsEmpty(); {
		survey, read := n.survey(m, scope)
		found, pairs = found+len(survey.Soon), pairs+read
		if later = later.OrEarlier(survey.Later); survey.Rest.IsEmpty() && later.Due < before {
			scope.From, scope.Before, scope.Rest, later = later.Expiry, before, carts.Stretch{}, carts.Time{}
		} else {
			scope.Before, scope.Rest = 0, survey.Rest
		}
	}
	if found != crowd || pairs > crowd+scope.Limit {
		t.Errorf("the surveys read %d pairs, and find %d carts", pairs, found)
	}
}

func TestCartsThatEndedLongAgoDoNotDelayANewLeader(t *testing.T) {
	n := crowded(t, 10_000)
	n.pass(2 * time.Hour)
	n.send(n.request("cart/05000+", reserveFor(time.Second, 1, "z")))
	found, pairs := n.survey(n.owner("k"), firstScope(n.owner("k")))
	if len(found.Soon) != 1 || pairs > 0 || found.Backlog.IsEmpty() {
		t.Errorf("a survey reads %d pairs, and finds %+v", pairs, found)
	}
}

func TestTheFilesOfAnEarlierBuildAreReadWholeUntilASurveyHasThemRewritten(t *testing.T) {
	n := oneStore(t)
	n.restartAs(true)
	n.run("k", add("more", 1e6))
	n.reserveMany(10_000, "cart/%05d", time.Hour)
	n.send(n.request("cart/05000+", reserveFor(time.Second, 1, "z")))
	n.putInFiles()
	n.restartAs(false)
	for _, isWhole := range []bool{true, false} {
		found, pairs := n.survey(n.owner("k"), firstScope(n.owner("k")))
		if len(found.Soon) != 1 || pairs > 0 != isWhole {
			t.Errorf("a survey reads %d pairs, and finds %+v", pairs, found)
		}
		n.compact()
	}
}

func TestTagsFindTheRecordsThatOnlyTheirRangeGivesWork(t *testing.T) {
	for name, change := range map[string]func(n *node){
		"a recovery": func(n *node) { n.loseCommands("other") },
		"a restore":  func(n *node) { n.resnapshot(n.owner("k"), true, keyspace.Span{End: "m"}) },
	} {
		n := oneStore(t)
		n.reserveMany(50, "a/%05d", time.Hour)
		n.send(n.request("cart", reserveFor(time.Hour, 1, "z")))
		n.putInFiles()
		change(n)
		if _, unsettled := n.surveyAll(n.owner("k"), 1000, func() {}); !slices.Contains(unsettled, "cart") {
			t.Errorf("after %s, a new leader finds %q", name, unsettled)
		}
	}
}

func TestDamagedTagsHideNoCart(t *testing.T) {
	n := crowded(t, 300)
	n.restartAs(false)
	// These are the postings of one tag, for page after page.
	const postings = "\x00\x00\x00\x01\x00\x02\x00\x03"
	flips := 0
	for _, file := range n.disk.Files() {
		for at, contents := 0, string(n.disk.Contents(file)); strings.Contains(file, statedb.RunsDir); at++ {
			ahead := strings.Index(contents[at:], postings)
			if ahead < 0 {
				break
			}
			at, flips = at+ahead, flips+1
			n.disk.FlipBitAt(file, 8*(at+3))
		}
	}
	excerpt := n.owner("k").trees.Excerpt(statedb.Carts, statedb.Bounds{})
	defer excerpt.Close()
	if lacksTags, err := excerpt.EachTag(statedb.Bounds{}, 0, func(sortedrun.Tag) bool { return true }); !lacksTags {
		t.Fatalf("%d flips have damaged no tags: %v", flips, err)
	}
	names, _ := n.cartsOn("k")
	if due, _ := n.surveyAll(n.owner("k"), 1000, func() {}); len(due) != 300 || len(names) != 300 {
		t.Errorf("%d carts are due, and %d are listed", len(due), len(names))
	}
}

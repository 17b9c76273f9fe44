package carts_test

import (
	"fmt"
	"math"
	"slices"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
	"github.com/larchkv/larch/internal/statemachine/rules"
)

// The model runs the package's own functions on one cart and two keys, in three ranges. Each step is one entry of
// one range's log.
//
// A write or a reply that has once been sent can arrive at any later time, any number of times, or never. That stands
// for retries, crashed callers and deposed leaders. Any call can come at any time. An expiry does what a release does.
// Other traffic on a key appears as chance: a line that must grow may be granted or refused.
//
// From format 11 a key may lie in the record's own range. A split can take it away at any moment, and a merge bring it.

const (
	keys    = 2
	maxTime = 16
	// mostRepeats bounds how often a step is repeated: because it was too old, after it has yielded, or to mend a line.
	mostRepeats = 1
)

var keyNames = [keys]string{"a", "b"}

type quantities [keys]int8

// instance bounds what can happen.
type instance struct {
	name     string
	format   formats.Version
	versions int64        // callers use 1 up to this
	menu     []quantities // that they may ask for
	until    int8         // a change may begin only before this logical time
	sees     string       // a step that must be taken

	sells, adjusts    bool
	floors, fullDisks bool // a floor can rise, or a disk be full, at any moment
	mends             bool
	sources           []command.SourceLine // each is the one line of a CartSource, in place of the menu
	reuse             bool                 // the name is used again once it is forgotten
	together          [keys]bool           // the keys that lie in the record's range at first
	regroupings       int8                 // how many splits and merges there may be
	backups           bool                 // the ranges are cut at one logical time, and go on from there
}

// ranges is the replicated state, and beside it what the checks need to know.
type ranges struct {
	record uint32 // a place in model.records
	clock  int8   // the logical time of the record's range
	sales  [4]uint8
	lines  [keys]line
	local  [keys]bool // the key lies in the record's range

	regroupings int8
	ordered     quantities // what the commands that were accepted have asked to sell
	repeats     int8
	fault       fault
}

type line struct {
	time, held, floor int8
	code              command.Code
	gave              int8 // with that code, to a write that asked for up to more
	sold              int8
	embedded          int8 // what the row has pinned for a line that it does not store
	listed            int8 // the time of the sale that a split has told the key of
}

type write struct {
	sent, grows, adopts, upTo bool
	hold, sell, soldAt        int8
	asked                     int8
}

// replies is a set of kinds of reply.
type replies uint16

// The kinds of reply. Each is shifted by afterCut if the time of its range had passed a backup's cut.
const (
	granted replies = 1 << iota
	refused
	tooOld
	noSpace
	gaveOne  // of the two units that a write asked for at most
	afterCut = 5
)

type world struct {
	ranges
	writes  [maxTime][keys]write
	replies [maxTime][keys]replies

	// Of a logical time, a backup needs only which side of the cut it lies on. The last is the record's range.
	crossed  [keys + 1]bool
	backup   ranges
	restored bool
}

// call is a command that a caller may send.
type call struct {
	name string
	carts.Request
	asked quantities
}

type model struct {
	instance
	calls   []call
	records []*carts.Record // each that has been seen, decoded
	places  map[string]uint32
	steps   [maxTime][keys][4]string // the names of deliveries, by the state of the shelf
	scratch carts.Record
	local   carts.Local
	soldOut [keys]bool // the local keys that can grant nothing to the present entry
	mayFit  bool       // the present note has that
	encoded []byte
}

func newModel(in instance) *model {
	m := &model{instance: in, records: []*carts.Record{{}}, places: map[string]uint32{}}
	m.addCall("RELEASE", command.CartRelease, 0, quantities{})
	for version := int64(1); version <= in.versions; version++ {
		for _, q := range in.menu {
			m.addCall("RESERVE", command.CartReserve, version, q)
		}
		for _, line := range in.sources {
			c := command.Command{Op: command.CartSource, N: version, M: 1, Value: string(command.AppendSourceLines(nil, line))}
			q, _ := carts.NewRequest(&c, nil)
			m.calls = append(m.calls, call{name: fmt.Sprintf("SOURCE version %d %+v", version, line), Request: q})
		}
		for _, q := range []quantities{{}, {1, 0}} {
			m.addCall("COMMIT", command.CartCommit, version, q)
		}
		for _, q := range []quantities{{1, 0}, {1, 1}} {
			if in.sells {
				m.addCall("SELL", command.CartSell, version, q)
			}
		}
	}
	if in.adjusts {
		m.addCall("ADJUST", command.StockAdjust, 0, quantities{-1, 1})
	}
	for t := range maxTime {
		for k := range keys {
			for i, state := range []string{"", ", and has no stock", " on a full disk", ", and has one unit"} {
				m.steps[t][k][i] = fmt.Sprintf("key %d gets step %d%s", k, t, state)
			}
		}
	}
	return m
}

func (m *model) addCall(verb string, op command.Op, version int64, asked quantities) {
	m.calls = append(m.calls, call{fmt.Sprintf("%s version %d %v", verb, version, asked), request(op, version, asked), asked})
}

func request(op command.Op, version int64, asked quantities) carts.Request {
	var lines []byte
	for k, n := range asked {
		if n != 0 {
			lines = command.AppendLines(lines, command.Line{Key: keyNames[k], Quantity: int64(n)})
		}
	}
	q, _ := carts.NewRequest(&command.Command{Op: op, N: version, M: 1, Value: string(lines)}, nil)
	return q
}

// change applies one write to the record, which goes through its encoding, and sends what it then owes.
func (m *model) change(w *world, apply func(*carts.Record, carts.Moment)) { m.changeFor(w, nil, apply) }

func (m *model) changeFor(w *world, q *carts.Request, apply func(*carts.Record, carts.Moment)) {
	before, r := m.records[w.record], &m.scratch
	items := append(r.Items[:0], before.Items...)
	*r = *before
	r.Items = items
	if at := (carts.Moment{Time: command.LogicalTime(w.clock + 1), Format: m.format}); m.format < formats.V11 {
		apply(r, at)
	} else {
		m.local.Begin(r, r.Step, q, home{m, w}, at)
		apply(r, m.local.Now)
		m.local.Advance(r)
		for _, v := range m.local.Visits {
			if v.Write.Step != 0 {
				w.store(int(v.Key[0]-'a'), &v.Before, &v.After)
			}
		}
	}
	w.clock = max(w.clock, int8(r.Step))
	switch {
	case r.InForce.Number < before.InForce.Number:
		w.fault = wentBack
	case before.State.Ended() && r.State != before.State:
		w.fault = endedTwice
	case r.Adjustment && r.State == command.CartCommitted:
		w.ordered = quantities{1, -1}
	}
	if w.record = 0; !r.Void() {
		w.record = m.intern(r)
	}
	for k := range keys { // to keep the instance small, replies go once nothing depends on them
		if step := before.Step; (r.Step != step || r.Settled()) && !w.writes[step][k].grows {
			w.replies[step][k] = 0
		}
	}
	m.send(w)
}

// home is the record's range.
type home struct {
	m *model
	w *world
}

func (h home) Contains(key string) bool { return key[0]-'a' < keys && h.w.local[key[0]-'a'] }

func (h home) Embeds(key string) bool { return h.Contains(key) }

func (h home) Shelf(key string, _, _ bool) carts.Shelf {
	k := int(key[0] - 'a')
	if h.m.soldOut[k] && h.m.sources != nil && k == 0 && h.w.lines[k].held+h.w.lines[k].embedded == 0 {
		return h.w.shelf(k, oneLeft, false)
	}
	if h.m.soldOut[k] {
		return h.w.shelf(k, outOfStock, false)
	}
	return h.w.shelf(k, inStock, false)
}

func (m *model) intern(r *carts.Record) uint32 {
	m.encoded = r.Append(m.encoded[:0], "a cart", m.format)
	place, known := m.places[string(m.encoded)]
	if !known {
		decoded := new(carts.Record)
		if err := decoded.Decode("a cart", string(m.encoded)); err != nil {
			panic(err)
		}
		place = uint32(len(m.records))
		m.places[string(m.encoded)], m.records = place, append(m.records, decoded)
	}
	return place
}

func keyOf(it carts.Item) int { return int(it.Key[0] - 'a') }

// send is the driver. It needs nothing but the record, so any leader can be it.
func (m *model) send(w *world) {
	r := m.records[w.record]
	for i, it := range r.Items {
		if sent := r.WriteTo(i); it.Awaited() {
			w.writes[sent.Step][keyOf(it)] = write{
				sent: true, grows: r.Change.Number != 0 && !r.IsYielding(), adopts: sent.Adopts, upTo: sent.UpTo,
				hold: int8(sent.Hold), sell: int8(sent.Sell), soldAt: int8(sent.SoldAt), asked: int8(sent.Asked),
			}
		}
	}
}

func (m *model) run(w *world, place int) {
	c := &m.calls[place]
	wasSettled := m.records[w.record].Settled()
	defer func() {
		if wasSettled && w.local == [keys]bool{true, true} && !m.records[w.record].Settled() {
			w.fault = tookTwoEntries
		}
	}()
	m.changeFor(w, &c.Request, func(r *carts.Record, at carts.Moment) {
		q, sold := c.Request, c.asked
		if first := w.sales[q.N]; first != 0 && q.Op == command.CartSell {
			q.Sale = m.calls[first].Digest
		}
		if sold == (quantities{}) {
			sold = quantities{int8(r.Held("a")), int8(r.Held("b"))}
		}
		result, verdict := r.Run(&q, at)
		if verdict == carts.Answered && q.Sale == q.Digest && result.Code != command.OK {
			w.fault = deniedSale
		}
		if verdict != carts.Accepted || q.Op != command.CartCommit && q.Op != command.CartSell {
			return
		}
		w.ordered = quantities{w.ordered[0] + sold[0], w.ordered[1] + sold[1]}
		if q.Op == command.CartSell {
			w.sales[q.N] = uint8(place)
		}
	})
}

// The states in which a write can find a shelf.
const (
	inStock = iota
	outOfStock
	diskFull
	oneLeft
)

// deliver applies the write of time t to key k.
func (m *model) deliver(w *world, t int8, k, state int) {
	if w.crossed[keys] && t > w.backup.clock {
		w.cross(k)
	}
	sent := w.writes[t][k]
	before := w.shelf(k, state, sent.hold < 0)
	after := before
	reply := after.Take(carts.Write{
		Step: command.LogicalTime(t), Hold: int64(sent.hold), Asked: int64(sent.asked),
		Sell: int64(sent.sell), SoldAt: command.LogicalTime(sent.soldAt), Adopts: sent.adopts, UpTo: sent.upTo,
	})
	w.store(k, &before, &after)
	m.hear(w, t, k, reply)
}

// shelf returns that of a key in one of those states. If it is out of stock, it lacks either units or room for a credit.
func (w *world) shelf(k, state int, forCredit bool) carts.Shelf {
	l := &w.lines[k]
	pinned, incoming := int64(max(l.held, 0)+l.embedded), int64(max(-l.held, 0))
	row := rules.Row{
		Kind: rules.Stock, Count: pinned + 100, Held: pinned, Pinned: pinned, Embedded: int64(l.embedded), Incoming: incoming,
	}
	if state == outOfStock && forCredit {
		row.Count = math.MaxInt64 - incoming
	} else if state == outOfStock {
		row.Count = pinned
	} else if state == oneLeft {
		row.Count = pinned + 1
	}
	var sales carts.Sales
	if l.listed != 0 {
		sales = carts.Sales{{At: command.LogicalTime(l.listed)}}
	}
	return carts.Shelf{
		Sales: sales, Row: row, Floor: command.LogicalTime(l.floor), DiskFull: state == diskFull,
		Line: carts.Line{Time: command.LogicalTime(l.time), Held: int64(l.held), Code: l.code, Available: int64(l.gave)},
	}
}

// store keeps what writes have done to a key's shelf.
func (w *world) store(k int, before, after *carts.Shelf) {
	l, row := &w.lines[k], &after.Row
	if !after.IsEmbedded {
		l.time, l.held, l.code = int8(after.Line.Time), int8(after.Line.Held), after.Line.Code
		l.gave = int8(min(after.Line.Available, after.Line.Held))
	}
	l.floor, l.embedded, l.sold = int8(after.Floor), int8(row.Embedded), l.sold+int8(before.Row.Count-row.Count)
	if row.Pinned-row.Incoming != int64(l.held+l.embedded) || row.Held != row.Pinned || !row.CountsValid() {
		w.fault = rowDiffers
	}
	l.forget()
}

func (m *model) hear(w *world, t int8, k int, reply carts.Reply) {
	kind := refused
	switch {
	case reply.TooOld:
		kind = tooOld
	case reply.Code == command.OK:
		kind = granted
	case reply.Code == command.NoSpace:
		kind = noSpace
	case w.writes[t][k].upTo && reply.Available == 1:
		kind = gaveOne
	}
	// Of a step that is over, only a late yes matters. A deposed leader could answer its caller on it.
	r := m.records[w.record]
	if awaited := int8(r.Step) == t && !r.Settled(); !awaited && (kind != granted || !w.writes[t][k].grows) {
		return
	}
	if w.crossed[k] {
		kind <<= afterCut
	}
	w.replies[t][k] |= kind
}

func (l *line) forget() {
	if l.held == 0 && l.time < l.floor {
		l.time, l.code, l.gave = 0, 0, 0
	}
}

// said returns the kinds of reply that a write has had, on either side of the cut.
func (w *world) said(t command.LogicalTime, k int) replies {
	return w.replies[t][k]&(1<<afterCut-1) | w.replies[t][k]>>afterCut
}

// cross takes a range's logical time past the cut. The backup has the range as it was just before.
func (w *world) cross(i int) {
	if i < keys && !w.local[i] {
		w.crossAlone(i)
		return
	}
	w.crossAlone(keys)
	for k := range keys {
		if w.local[k] {
			w.crossAlone(k)
		}
	}
}

func (w *world) crossAlone(i int) {
	switch lines := w.backup.lines; {
	case w.crossed[i]:
	case i == keys:
		w.backup = w.ranges
		w.backup.lines = lines
	default:
		w.backup.lines[i] = w.lines[i]
	}
	w.crossed[i] = true
}

func (m *model) next(from world, visit func(step string, to world)) {
	w := from
	done := func(step string) {
		if w != from {
			visit(step, w)
			w = from
		}
	}
	if w.crossed == [keys + 1]bool{true, true, true} {
		w = world{ranges: w.backup, restored: true}
		m.send(&w)
		done("restore")
		return
	}
	for i, c := range m.calls {
		if begins := c.Op.Grows() || w.record == 0; !begins || w.clock < m.until {
			m.eachStock(&w, func() {
				m.run(&w, i)
				done(c.name)
			})
		}
	}
	if m.mends && w.repeats < mostRepeats {
		w.repeats++
		m.mend(&w)
		done("key 0 is mended, though nothing was lost")
	}
	if r := m.records[w.record]; r.Embedded && r.State == command.CartOpen {
		m.change(&w, func(*carts.Record, carts.Moment) {})
		done("a leader tends the record")
	}
	m.regroup(&w, done)
	m.notes(&w, done)
	m.lineSteps(&w, done)
	if m.reuse && m.records[w.record].Finished() {
		for k := range keys {
			w.lines[k].sold, w.lines[k].listed = w.lines[k].sold-w.ordered[k], 0
		}
		w.record, w.ordered, w.sales = 0, quantities{}, [4]uint8{}
		done("the record is forgotten")
	}
	for i := 0; i <= keys && m.backups && !w.restored; i++ {
		w.cross(i)
		done([]string{"key 0 passes the cut", "key 1 passes the cut", "the record passes the cut"}[i])
	}
}

// eachStock calls visit for each choice of the local keys that are sold out.
func (m *model) eachStock(w *world, visit func()) {
	for _, m.soldOut = range [][keys]bool{{true, true}, {true, false}, {false, true}, {}} {
		if (w.local[0] || !m.soldOut[0]) && (w.local[1] || !m.soldOut[1]) {
			visit()
		}
	}
}

func (m *model) mend(w *world) {
	if m.records[w.record].Embedded { // a key that no range has makes it store its lines
		elsewhere := carts.Request{Command: &command.Command{Op: command.CartReserve}, Lines: []command.Line{{Key: "c"}}}
		m.changeFor(w, &elsewhere, func(*carts.Record, carts.Moment) {})
	}
	m.change(w, func(r *carts.Record, at carts.Moment) {
		r.StoreLines(at)
		r.Mend(keyNames[0], at)
	})
}

// part is what a split does to the cart.
func (m *model) part(w *world) {
	m.change(w, func(r *carts.Record, _ carts.Moment) { m.local.Part(r) })
	for _, v := range m.local.Visits {
		if soldAt := v.After.Sales.Latest(); soldAt != 0 {
			w.lines[v.Key[0]-'a'].listed = int8(soldAt)
		}
	}
}

// regroup takes a key from the record's range, as a split or a restore does, or merges it into that.
func (m *model) regroup(w *world, done func(string)) {
	for k := 0; k < keys && w.regroupings < m.regroupings; k++ {
		if w.regroupings++; w.local[k] {
			regroupings := w.regroupings
			w.local[k] = false
			done([]string{"a restore parts key 0", "a restore parts key 1"}[k])
			m.part(w)
			w.local[k], w.regroupings = false, regroupings
			done([]string{"key 0 is split off", "key 1 is split off"}[k])
			continue
		}
		if w.crossed[k] || w.crossed[keys] { // a merged range has the later of the two times
			w.cross(k)
			w.cross(keys)
		}
		w.local[k] = true
		done([]string{"key 0 is merged in", "key 1 is merged in"}[k])
	}
}

// notes applies each note that could be made of the replies so far, and one for the step before.
func (m *model) notes(w *world, done func(string)) {
	r := m.records[w.record]
	if r.Settled() {
		return
	}
	m.change(w, func(r *carts.Record, at carts.Moment) { r.Take(&carts.Note{Step: r.Step - 1}, at) })
	done("the note of an earlier step comes")
	var choices [keys][]replies
	for k := range keys {
		if !w.writes[r.Step][k].sent {
			choices[k] = []replies{granted}
		}
		for kind := granted; kind != 0; kind <<= 1 {
			if w.replies[r.Step][k]&kind != 0 {
				choices[k] = append(choices[k], kind)
			}
		}
	}
	for _, a := range choices[0] {
		for _, b := range choices[1] {
			kinds := (a | b) | (a|b)>>afterCut
			if kinds&tooOld != 0 && w.repeats == mostRepeats {
				continue
			}
			m.eachStock(w, func() {
				m.note(w, [keys]replies{a, b})
				done(noteName(kinds))
			})
			if r.IsYielding() && w.repeats < mostRepeats {
				m.eachStock(w, func() {
					m.mayFit = true
					m.note(w, [keys]replies{a, b})
					m.mayFit = false
					done("note: the change has yielded, and begins again")
				})
			}
			if r.Plan != "" && kinds&(refused|gaveOne) != 0 {
				m.eachStock(w, func() {
					m.note(w, [keys]replies{a, b}, 0, 1)
					done("note: the next key has been read, and was empty")
				})
			}
		}
	}
}

func noteName(kinds replies) string {
	switch {
	case kinds&gaveOne != 0:
		return "note: a key has given a part"
	case kinds&refused != 0:
		return "note: the step is refused"
	case kinds&noSpace != 0:
		return "note: the step finds no space"
	case kinds&tooOld != 0:
		return "note: the step is too old"
	}
	return "note: the step is done"
}

func (m *model) note(w *world, kinds [keys]replies, empty ...int) {
	r := m.records[w.record]
	n := carts.Note{Step: r.Step, MayFit: m.mayFit}
	for _, index := range empty {
		n.Empty.Add(index)
	}
	for i, it := range r.Items {
		kind := kinds[keyOf(it)]
		if kind >= 1<<afterCut {
			w.cross(keys)
			kind >>= afterCut
		}
		switch {
		case !it.Awaited():
		case kind == refused:
			n.Add(i, carts.Reply{Code: command.Insufficient})
		case kind == gaveOne:
			n.Add(i, carts.Reply{Code: command.Insufficient, Available: 1})
		case kind == noSpace:
			n.Add(i, carts.Reply{Code: command.NoSpace})
		default:
			n.Add(i, carts.Reply{TooOld: kind == tooOld})
		}
	}
	if n.TooOld || n.MayFit {
		w.repeats++
	}
	m.change(w, func(r *carts.Record, at carts.Moment) { r.Take(&n, at) })
}

func (m *model) lineSteps(w *world, done func(string)) {
	for k := range keys {
		for t := range int8(maxTime) {
			if !w.writes[t][k].sent {
				continue
			}
			for state, step := range m.steps[t][k] {
				if (state != diskFull || m.fullDisks) && (state != oneLeft || w.writes[t][k].upTo) {
					m.deliver(w, t, k, state)
					done(step)
				}
			}
			if l := &w.lines[k]; m.floors {
				l.floor = max(l.floor, t+1)
				l.forget()
				done([]string{"the floor of key 0 rises", "the floor of key 1 rises"}[k])
			}
		}
	}
}

// fault is a violation that shows in a step, and not in the state that it leaves.
type fault uint8

const (
	wentBack fault = iota + 1
	endedTwice
	deniedSale
	rowDiffers
	tookTwoEntries
)

var faults = [...]string{
	wentBack:   "a delayed change replaced a later one",
	endedTwice: "a cart ended twice",
	deniedSale: "the repeat of a part sale was refused",
	rowDiffers: "a row does not agree with its line",

	tookTwoEntries: "a command on a cart within one range was not finished in its entry",
}

// check returns what is wrong with a state, or with what new leaders make of it if every process then crashes,
// every message is lost, and no caller returns.
func (m *model) check(w world) string {
	if violation := m.safe(&w); violation != "" {
		return violation
	}
	w = world{ranges: w.ranges}
	m.send(&w)
	for _, expire := range []bool{false, false, false, false, true, true, true} {
		if expire && m.records[w.record].State == command.CartOpen {
			m.change(&w, func(r *carts.Record, at carts.Moment) {
				r.Expire(carts.Moment{Clock: math.MaxInt64, Time: at.Time})
			})
		}
		if r := m.records[w.record]; !r.Settled() {
			for _, it := range r.Items {
				if it.Awaited() {
					m.deliver(&w, int8(r.Step), keyOf(it), inStock)
				}
			}
			m.note(&w, w.replies[r.Step])
		}
	}
	if r := m.records[w.record]; !r.Settled() || r.State == command.CartOpen {
		return "the cart cannot be finished"
	}
	if violation := m.safe(&w); violation != "" {
		return "after recovery, " + violation
	}
	return ""
}

func (m *model) safe(w *world) string {
	r := m.records[w.record]
	for k, l := range w.lines {
		if l.embedded != 0 && !r.Embedded && !r.Adopting {
			return "a row has pinned units for a line that nobody has"
		}
		l.held += l.embedded
		ordered, held := abs(w.ordered[k]), abs(int8(r.Held(keyNames[k])))
		switch {
		case abs(l.sold) > ordered:
			return "a key has sold what the cart did not"
		case abs(l.sold)+abs(l.held) < ordered:
			return "a sale that has been decided cannot be made whole"
		case abs(l.sold)+abs(l.held) < ordered+held:
			return "a held cart lacks a line"
		case m.sources != nil && r.Held("a")+r.Held("b") > m.sources[0].Quantity:
			return "a cart has sourced more than it asked for"
		}
		for t := range command.LogicalTime(maxTime) {
			if said := w.said(t, k); w.writes[t][k].grows && said&granted != 0 && said != granted {
				return "one change is both granted and refused"
			}
		}
	}
	if answered := m.answerable(*w); answered != nil {
		for k, l := range w.lines {
			if int64(l.held+l.embedded) != answered.Held(keyNames[k]) || l.sold != w.ordered[k] {
				return "a key differs from what the caller was told"
			}
		}
	}
	return faults[w.fault]
}

// answerable returns the record on which a caller may now be answered, if any. A driver does not wait for a note
// in which every line says yes.
func (m *model) answerable(w world) *carts.Record {
	r := m.records[w.record]
	if !r.Settled() {
		for k := range keys {
			if w.writes[r.Step][k].sent && w.said(r.Step, k)&granted == 0 {
				return nil
			}
		}
		ahead := *r
		ahead.Items = slices.Clone(r.Items)
		ahead.Take(&carts.Note{Step: r.Step}, carts.Moment{Time: r.Step + 1})
		r = &ahead
	}
	if r.Settled() {
		return r
	}
	return nil
}

func abs(n int8) int8 { return max(n, -n) }

package main

const (
	cartRecord   = "statemachine/carts/record.go"
	cartCommands = "statemachine/carts/commands.go"
	cartNote     = "statemachine/carts/note.go"
	cartDoubt    = "statemachine/carts/doubt.go"
	cartLocal    = "statemachine/carts/local.go"
	cartLine     = "statemachine/carts/line.go"
)

// These bugs each break one rule of the protocol of carts.
var _ = register([]bug{
	{name: "cart-line-expires-by-itself", edits: []edit{
		before(cartLine, "	w = s.withoutLostSales(w)", `if s.Line.Held != 0 && s.Line.Time < s.Floor {
			s.Row.Pin(s.Line.Held, 0)
			s.Line.Held, w.Sell = 0, 0
		}`),
	}},
	{name: "cart-release-overrides-sale", edits: []edit{
		{cartCommands, "CartRelease && !r.State.Ended():", "CartRelease && !r.Finished():"},
	}},
	{name: "cart-ending-skips-new-lines", edits: []edit{
		{cartRecord, "it.Owed || it.Held != 0 || it.Want != 0", "it.Held != 0 || it.Sell != 0"},
	}},
	{name: "cart-refusal-undoes-too-little", edits: []edit{
		{cartNote, "it.Owed && refusal.Code == command.OK", "it.Owed && i < n.Refusals[0].Place"},
	}},
	{name: "cart-shrinks-before-deciding", edits: []edit{
		{cartRecord, "if grows(it.Held, it.Want) {", "if grows(0, it.Want) {"},
	}},
	{name: "cart-commit-skips-the-replies", edits: []edit{
		before(cartCommands, "	switch {\n	case r.isUninterruptible():",
			"if q.Op == command.CartCommit && q.N == r.Change.Number { r.grant(at); r.conclude() }"),
	}},
	{name: "cart-answers-at-commit-point", edits: []edit{
		{cartCommands, "Committed, at)\n	return command.Result{}, Accepted",
			"Committed, at)\nreturn answer(command.OK)"},
	}},
	{name: "cart-takes-older-version", edits: []edit{
		{cartCommands, "q.N <= r.Tried.Number:\n		return r.repeat(q)\n	}\n	r.noteVersion(q)", `q.N == r.Tried.Number:
			return r.repeat(q)
		}
		r.Tried.Number, r.InForce.Number = min(r.Tried.Number, q.N-1), min(r.InForce.Number, q.N-1)`},
	}},
	{name: "cart-line-takes-any-order", edits: []edit{
		{cartLine, "case w.Step < l.Time:", "case false:"},
		{cartLine, "case w.Step > l.Time:", "case w.Step != l.Time:"},
	}},
	{name: "cart-line-forgets-refusal", edits: []edit{
		{cartLine, "case w.Step > l.Time:", "case w.Step > l.Time || l.Code != command.OK:"},
	}},
	{name: "cart-split-loses-floor", edits: []edit{
		before("statemachine/apply/admin.go", "	right.Bytes /= 2", "right.Floor = 0"),
	}},
	{name: "cart-floor-is-ignored", edits: []edit{
		{cartLine, "(lacksRoom && !s.FloorIsHeld || w.Step < s.Floor)", "lacksRoom"},
	}},
	{name: "cart-write-is-dated-late", edits: []edit{
		before("statemachine/apply/lines.go", "	m.follow(write.Step)", "write.Step = max(write.Step, m.meta.Logical)"),
	}},
	{name: "cart-driver-gives-up", edits: []edit{
		before("routing/cartdriver/sender.go", "	case !answered:",
			`case !answered && f.cart != nil && f.place != theNote:
			s.driver.hear(f.cart, f.place, carts.Reply{Time: f.step + 1, Code: command.Insufficient})`),
	}},
	{name: "cart-old-note-counts", edits: []edit{
		{cartNote, "if n.Step != r.Step || r.Settled() {", "if r.Settled() {"},
	}},
	{name: "cart-is-put-away-while-owing", edits: []edit{
		{cartRecord, "return r.State.Ended() && r.Settled()", "return r.State.Ended()"},
	}},
	{name: "cart-counts-steps-from-zero", edits: []edit{
		{cartCommands, "r.Step, r.Withdrawn = at.Time, false", "r.Step, r.Withdrawn = r.Step+1, false"},
		{"statemachine/apply/locallines.go", "s.record.Step = m.meta.Logical", ""}, // which would date the step again
	}},
	{name: "cart-write-leaves-logical-time", edits: []edit{
		{"statemachine/apply/lines.go", "m.follow(write.Step)", ""},
	}},
	{name: "cart-note-leaves-logical-time", edits: []edit{
		{"statemachine/apply/carts.go", "m.follow(note.Latest); ", ""},
	}},
})

// These break part sales.
var _ = register([]bug{
	{name: "cart-release-undoes-part-sale", edits: []edit{
		before(cartRecord, "		it.Held, it.Want, it.UpTo, it.Keep = 0, 0, false, 0", "if state != command.CartCommitted { it.Sell = 0 }"),
	}},
	{name: "cart-release-repeats-part-sale", edits: []edit{
		{cartLine, "w.IsFirstSale = r.SoldAt,", "w.IsFirstSale = r.Step,"},
	}},
	{name: "cart-forgotten-line-sells-again", edits: []edit{
		{"statemachine/carts/sales.go", " || s.Line.Time == 0 && soldAt < s.Floor", ""},
		{"statemachine/carts/sales.go", "if s.Sales.hasTime(soldAt) {", "if s.Sales = nil; false {"},
	}},
	{name: "cart-forgets-part-sale", edits: []edit{
		{"statemachine/apply/receipts.go", "verdict == carts.Accepted && q.Op == command.CartSell", "false"},
	}},
})

// These let a cart sell twice, or deny a sale, after a recovery has set its record back.
var _ = register([]bug{
	{name: "cart-in-doubt-checks-no-line", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "if len(r.Items) == 0 {", "if true {"},
	}},
	{name: "cart-key-hides-lost-sale", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "(sale.At > d.After ||", "(false ||"},
	}},
	{name: "cart-forgets-its-first-doubt", unit: "statemachine/apply", edits: []edit{
		{cartDoubt, "d.FirstAfter, d.FirstRecovery = old.After, old.Recovery", ""},
	}},
	{name: "cart-sells-on-a-lost-version", unit: "statemachine/apply", edits: []edit{
		{cartCommands, "case r.LacksVersion:", "case false:"},
	}},
	{name: "cart-takes-own-sale-for-lost", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "sale.Recovery != d.Recovery && ", ""},
	}},
	{name: "cart-line-hides-lost-shrink", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "return w.Checks &&", "return false &&"},
	}},
	{name: "cart-denies-lost-sale", unit: "statemachine/carts", edits: []edit{
		{cartDoubt, "needsVersion > r.Tried.Number", "false"},
	}},
})

// These break the carts whose lines lie in their records' ranges.
var _ = register([]bug{
	{name: "cart-ends-while-adopting", unit: "statemachine/carts", edits: []edit{
		{cartRecord, "return r.Checking || r.Adopting", "return r.Checking"},
	}},
	{name: "cart-split-pins-line-again", unit: "statemachine/carts", edits: []edit{
		{cartLine, "if w.Adopts && l.Held == 0 {", "if false {"},
	}},
	{name: "cart-line-is-adopted-twice", unit: "statemachine/carts", edits: []edit{
		{cartLine, "if w.Adopts && l.Held == 0 {", "if w.Adopts {"},
	}},
	{name: "cart-adoption-is-not-repeated", unit: "statemachine/carts", edits: []edit{
		{cartNote, "r.Adopting = r.Adopting && n.TooOld", "r.Adopting = false"},
	}},
	{name: "cart-stays-embedded-after-split", unit: "statemachine/carts", edits: []edit{
		{cartLocal, "case r.Embedded && !fitsHome:", "case false:"},
	}},
	{name: "cart-mend-repeats-embedded-sale", unit: "statemachine/carts", edits: []edit{
		{cartLocal, "		r.SoldAt = 0\n", ""},
	}},
	{name: "cart-forgets-lines-of-a-sent-change", unit: "statemachine/carts", edits: []edit{
		{cartLocal, "r.changing() && r.Change != l.change", "r.changing()"},
	}},
	{name: "cart-keeps-what-a-refused-change-took", unit: "statemachine/carts", edits: []edit{
		{cartLocal, "		case isUnsent && len(l.note.Refusals) > 0:\n", "case isUnsent && len(l.note.Refusals) > 0:\nl.keep(r)\n"},
		{cartLocal, "isVisited && l.Visits[place].hasGrown", "isVisited && place < 0"},
	}},
})

// These break the tags by which carts are found.
var _ = register([]bug{
	{name: "tags-find-hidden-carts", unit: "statemachine/apply", edits: []edit{
		{"storage/sortedrun/search.go", "anyHides(within[:m.Source()], m.Key)", "anyHides(nil, m.Key)"},
	}},
	{name: "tags-trusted-though-damaged", unit: "statemachine/apply", edits: []edit{
		{"storage/sortedrun/search.go", "if isSound {", "if isSound || true {"},
	}},
	{name: "tags-miss-carts-in-doubt", unit: "statemachine/apply", edits: []edit{
		{"statemachine/apply/carttags.go", "|| mayStraddle || mayBeInDoubt", "|| mayStraddle && mayBeInDoubt"},
	}},
	{name: "docket-forgets-what-it-leaves-out", unit: "routing/cartdriver", edits: []edit{
		{"routing/cartdriver/docket.go", "; leftOut.Due != 0 {", "; false {"},
	}},
})

// These break the driver, and what lines do to rows and to full disks.
var _ = register([]bug{
	{name: "cart-new-leader-finds-no-work", edits: []edit{
		{"routing/cartdriver/survey.go", "if led.carts[name] == nil {", "if false {"},
	}},
	{name: "cart-distant-expiry-is-lost", edits: []edit{
		{"routing/cartdriver/survey.go", "u.from.OrEarlier(s.Later)", "u.from"},
	}},
	{name: "cart-stall-holds-up-expiries", edits: []edit{
		{"routing/cartdriver/cart.go", "if c.parked > 0 {", "if false {"},
	}},
	{name: "cart-stall-forgets-its-orphans", edits: []edit{
		{"routing/cartdriver/stalls.go", "st.adopt(c.led)", ""},
	}},
	{name: "cart-stall-ends-surveys", edits: []edit{
		{"routing/cartdriver/stalls.go", "st.adopt(e.appointment.led)", ""},
	}},
	{name: "cart-expires-once-withdrawn", unit: "statemachine/apply", edits: []edit{
		{cartRecord, "|| r.vanishing() ||", "|| r.Void() ||"},
	}},
	{name: "cart-ending-forgets-change", edits: []edit{
		{cartRecord, "if r.changing() && !r.Adjustment {", "if false {"},
	}},
	{name: "cart-driver-misses-clock-leap", edits: []edit{
		{"multiraft/host/carts.go", " && entries[len(entries)-1].GetTerm() == w.Term", ""},
		{"multiraft/host/carts.go", "a.machine.ClockHasLeapt()", "a.machine.ClockHasLeapt() && false"},
	}},
	{name: "cart-get-does-not-wait", edits: []edit{
		{"statemachine/apply/carts.go", "case !r.Settled():", "case false:"},
	}},
	{name: "cart-line-expires-with-holds", edits: []edit{
		{"statemachine/holds/holds.go", "row.Held, row.Due = row.Pinned, 0", "row.Held, row.Pinned, row.Due = 0, 0, 0"},
	}},
	{name: "cart-line-needs-disk-space", edits: []edit{
		{"base/command/call.go", "return c.Op == Set }", "return c.Op == Set || c.Op == CartLine }"},
	}},
	{name: "cart-full-disk-keeps-floor", edits: []edit{
		{cartLine, "s.Floor = max(s.Floor, w.Step+1)", ""},
	}},
	{name: "cart-audit-trusts-one-look", edits: []edit{
		{"routing/cartaudit/cartaudit.go", "}, p.confirm)", "}, p.conclude)"},
	}},
	{name: "credit-reserves-no-room", unit: "statemachine/rules", edits: []edit{
		{"statemachine/rules/lines.go", "count <= math.MaxInt64-row.Incoming", "true"},
	}},
})

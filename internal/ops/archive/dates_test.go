package archive

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/ops/adminpb"
)

func TestAStretchEndsOnlyWhereItsDateIsSure(t *testing.T) {
	type sweep struct {
		end, newest       command.LogicalTime
		beganMs, originMs int64
		changedMs         int64
		wantDate          int64
	}
	for name, sweeps := range map[string][]sweep{
		"a range is far ahead": {
			{end: 10, newest: 25, beganMs: 1000},
			{end: 20, newest: 35, beganMs: 2000},
			{end: 30, newest: 36, beganMs: 3000, wantDate: 1000},
			{end: 40, newest: 42, beganMs: 4000, wantDate: 3000},
		},
		"a range restarts during a sweep, and writes before its end": {
			{end: 10, newest: 12, beganMs: 1000},
			{end: 20, newest: 22, beganMs: 2000, changedMs: 9000},
			{end: 30, newest: 32, beganMs: 10_000},
			{end: 40, newest: 42, beganMs: 11_000, wantDate: 10_000},
		},
		"cluster time has stalled": {
			{end: 10, newest: 12, beganMs: 1000, originMs: 1},
			{end: 20, newest: 22, beganMs: 9000, originMs: 7000},
			{end: 30, newest: 32, beganMs: 10_000, originMs: 7000},
			{end: 40, newest: 42, beganMs: 11_000, originMs: 7000, wantDate: 10_000},
		},
		"a leader's wall clock stays ahead": {
			{end: 10, newest: 12, beganMs: 1000, changedMs: 61_000},
			{end: 20, newest: 22, beganMs: 2000, changedMs: 62_000},
			{end: 30, newest: 32, beganMs: 3000, changedMs: 63_000},
			{end: 40, newest: 42, beganMs: 4000, changedMs: 64_000, wantDate: 3000},
		},
	} {
		var d dater
		for _, s := range sweeps {
			reply := &adminpb.SweepReply{BeganMs: s.beganMs, OriginMs: s.originMs, Newest: int64(s.newest)}
			reply.Changes = labelled{key: "k", at: s.end, wallMs: s.changedMs}.encode()
			var seen sighting
			seen.note(reply, s.end)
			must(t, d.inspect(reply, seen.wallMs))
			if d.add(seen, s.end); d.date.wallMs != s.wantDate {
				t.Errorf("%s: at %d the date is %d, and not %d", name, s.end, d.date.wallMs, s.wantDate)
			}
		}
	}
}

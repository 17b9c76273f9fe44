package auth

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestATokenReadsOnlyTheHistoryOfItsPrefix(t *testing.T) {
	sweep := func(op command.Op, start, end string) command.Request {
		return command.Cursor{Span: keyspace.Span{Start: start, End: end}}.Request(op, 1)
	}
	one := func(key string, c command.Command) command.Request {
		return command.Request{Key: key, Commands: []command.Command{c}}
	}
	for _, test := range []struct {
		command.Request
		allowed bool
	}{
		{sweep(command.FeedSweep, "s1/", "s10"), true},
		{sweep(command.FeedSweep, "s1/", "s2"), false},
		{sweep(command.FeedSweep, "s1/", ""), false},
		{sweep(command.FeedSweep, "", "s10"), false},
		{sweep(command.ArchiveSweep, "s1/", "s10"), false},
		{one("s1/k", command.HistoryAfter(0, 1)), true},
		{one("s2/k", command.HistoryAfter(0, 1)), false},
		{one("s1/k", command.Command{Op: command.StockLoad, End: "s1/k", N: command.FirstLoad}), false},
	} {
		if err := (Grant{Role: Write, Prefix: "s1/"}).Permit(test.Key, &test.Commands[0]); (err == nil) != test.allowed {
			t.Errorf("%+v: %v", test.Request, err)
		}
	}
}

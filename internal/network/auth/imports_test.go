package auth

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

func TestATokenWithAPrefixMayOnlyReadTheOperatorsWordOnImports(t *testing.T) {
	store := Grant{Role: Write, Prefix: "north/"}
	for op, allowed := range map[command.Op]bool{command.Get: true, command.Set: false, command.Del: false} {
		if err := store.Permit(keyspace.ImportsSettledKey, &command.Command{Op: op}); (err == nil) != allowed {
			t.Errorf("%v gave %v", op, err)
		}
	}
}

func TestATokenWithAPrefixChecksOnlyItsOwnKeysAndRecords(t *testing.T) {
	store := Grant{Role: Write, Prefix: "north/"}
	const record = keyspace.ImportPrefix + "0a/north/"
	for span, allowed := range map[keyspace.Span]bool{
		{Start: "north/a", End: "north/z"}: true, {Start: "north/a", End: "south/a"}: false,
		{Start: record, End: record}: true, {Start: record, End: "~z"}: false,
	} {
		if err := store.Permit(span.Start, &command.Command{Op: command.LoadCheck, End: span.End}); (err == nil) != allowed {
			t.Errorf("%v gave %v", span, err)
		}
	}
}

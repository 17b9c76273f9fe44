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

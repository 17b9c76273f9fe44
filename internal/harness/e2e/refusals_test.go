package e2e

import (
	"testing"

	"github.com/larchkv/larch/internal/harness/devcluster"
)

// If a refusal were forgotten once its cause had gone, a delayed copy could succeed after its caller was told no.
func TestAnAnswerStandsThoughItsKeyChangesKindOrCount(t *testing.T) {
	t.Parallel()
	c := start(t, devcluster.Config{})
	c.script(`
		SET plain v                        -> OK
		STOCK.ADD plain 1 add              -> WRONGTYPE
		STOCK.SET plain 1 set              -> WRONGTYPE
		STOCK.RESERVE plain hold 1 1000    -> WRONGTYPE
		STOCK.DEL plain del                -> WRONGTYPE
		STOCK.COMMIT plain other           -> WRONGTYPE
		STOCK.RELEASE plain other          -> WRONGTYPE
		STOCK.EXTEND plain other 1000      -> WRONGTYPE
		STOCK.HOLDS plain                  -> WRONGTYPE
		DEL plain                          -> 1
		STOCK.ADD plain 1 add              -> WRONGTYPE
		STOCK.SET plain 1 set              -> WRONGTYPE
		STOCK.RESERVE plain hold 1 1000    -> WRONGTYPE
		STOCK.DEL plain del                -> WRONGTYPE
		STOCK.ADD plain 2 add              -> CONFLICT
		EXISTS plain                       -> 0

		STOCK.SET full 9223372036854775807 set -> OK
		STOCK.ADD full 1 add                   -> ERR
		STOCK.DEL full del                     -> OK
		STOCK.ADD full 1 add                   -> ERR
		EXISTS full                            -> 0

		STOCK.ADD stock 9 add              -> 9
		STOCK.RESERVE stock hold 4 60000   -> 5
		STOCK.COMMIT stock hold            -> OK
		STOCK.DEL stock del                -> OK
		SET stock v                        -> OK
		STOCK.ADD stock 9 add              -> 9
		STOCK.RESERVE stock hold 4 60000   -> 5
		STOCK.COMMIT stock hold            -> OK
		STOCK.RELEASE stock hold           -> COMMITTED
		STOCK.DEL stock del                -> OK
		GET stock                          -> v
	`)
}

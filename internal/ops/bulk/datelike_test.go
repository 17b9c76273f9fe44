package bulk

import (
	"errors"
	"testing"
)

func TestADateIsRefusedWhereTheClusterHasItsCode(t *testing.T) {
	t.Parallel()
	s := openShop(t)
	s.importAll(checked(t, "sku,qty\nn/12-45,1\nn/LED40,1\nn/4-10,1\nn/dub-10,1\n"), false)
	for rows, refusedLine := range map[string]int{
		"tea;1\npro-45;5\n":   3,
		"led-40;5\n":          2,
		"pro-46;5\n":          0, // a new product
		"dub-10;5\n":          0, // a known one
		"12-45;1\npro-45;5\n": 0,
	} {
		err := checkedAs(t, Format{Key: "n/{sku}"}, "sku;qty\n"+rows).CheckKeys(t.Context(), s.Client)
		if e, _ := errors.AsType[LineError](err); e.Line != refusedLine || refusedLine == 0 && err != nil {
			t.Errorf("%q gave %v", rows, err)
		}
	}
}

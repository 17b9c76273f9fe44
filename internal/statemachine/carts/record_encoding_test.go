package carts_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/formats"
	"github.com/larchkv/larch/internal/statemachine/carts"
)

func openCart(keys ...string) carts.Record {
	version := carts.Version{Number: 1, Digest: 1<<64 - 1}
	r := carts.Record{State: command.CartOpen, InForce: version, Tried: version, Step: 1 << 40, Deadline: 1e15}
	for _, key := range slices.Compact(slices.Sorted(slices.Values(keys))) {
		r.Items = append(r.Items, carts.Item{Key: key, Held: 2})
	}
	return r
}

func FuzzPackedKeysComeBackAsTheyWere(f *testing.F) {
	f.Add("s7/cart/1", "s7/gtin/00000000000000", "s7/gtin/04012345678901")
	f.Add("s7/cart/1", "s7/0999", "s7/1000")
	f.Add("s7/cart/1", "s7/0999", "s7/10000")
	f.Add("s7/cart/1", "s7/0999", "s8/1000")
	f.Add("1", "1"+strings.Repeat("0", 19), "1"+strings.Repeat("9", 19))
	f.Add("12", "123", strings.Repeat("9", 45))
	f.Add("a\x00", "a", "a/0123:/\xff4567")
	f.Fuzz(func(t *testing.T, name, a, b string) {
		if max(len(a), len(b)) > command.MaxKeyBytes {
			t.Skip()
		}
		want, got := openCart(a, b), carts.Record{}
		want.WasPacked = true
		if err := got.Decode(name, string(want.Append(nil, name, formats.V11))); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%+v came back as %+v: %v", want, got, err)
		}
	})
}

func TestAShopsCartIsPackedIntoUnder72Bytes(t *testing.T) {
	const store = "larchmont/store/0412/"
	r := openCart(store+"gtin/04012345678901", store+"gtin/05098765432109", store+"gtin/07311111111116", store+"gtin/08700000000003")
	name := store + "cart/9f3c2a7be4d1"
	if plain, packed := len(r.Append(nil, name, formats.V10)), len(r.Append(nil, name, formats.V11)); packed >= 72 {
		t.Errorf("it takes %d bytes, and %d in format 10", packed, plain)
	}
}

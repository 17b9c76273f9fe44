package holds

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The crowd grows, stays and leaves, so that the table is rebuilt larger, in place and smaller.
func TestATableAgreesWithAMapThroughItsRebuilds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table, want := New(7), map[string]time.Duration{}
	var names []string
	for step, crowd := range []int{10, 300, 300, 300, 20, 20} {
		for i := range 2000 {
			name := fmt.Sprint(step, "/", i, "/", random.Uint64()>>random.UintN(64))
			want[name], names = time.Duration(random.Uint32()), append(names, name)
			table.Add([]byte(name), Hold{Expires: want[name]})
			for len(names) > crowd {
				j := random.IntN(len(names))
				table.End(table.Find([]byte(names[j])))
				if table.Find([]byte(names[j])) != 0 {
					t.Fatalf("%s outlives its end", names[j])
				}
				delete(want, names[j])
				names[j], names = names[len(names)-1], names[:len(names)-1]
			}
			if i%50 == 0 {
				compare(t, &table, want)
			}
		}
	}
}

func compare(t *testing.T, table *Table, want map[string]time.Duration) {
	t.Helper()
	if table.Len() != len(want) {
		t.Fatalf("%d holds, want %d", table.Len(), len(want))
	}
	first, _ := table.At(table.First())
	for name, expires := range want {
		ref := table.Find([]byte(name))
		if ref == 0 {
			t.Fatalf("%s is lost", name)
		}
		if h, _ := table.At(ref); h.Expires != expires || first.Expires > expires {
			t.Fatalf("%s expires at %v, want %v; the first does at %v", name, h.Expires, expires, first.Expires)
		}
	}
}

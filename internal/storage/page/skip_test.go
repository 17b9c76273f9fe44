package page

import (
	"fmt"
	"slices"
	"testing"
)

func TestSkippingLeadsToTheFirstPairThatIsNotBelowAKey(t *testing.T) {
	var names []string
	for _, key := range []string{"", "s/1", "s/10", "s/109", "s/2", "s/\x00\xff", "t/a-long-stem-that-is-not-digits"} {
		long := fmt.Sprintf("\x01%080d", 1)
		for _, rest := range []string{"\x01a", "\x01a!", "\x01abc", "\x03", "\x03\x00\x07", long} {
			names = append(names, key+"\x00"+rest)
		}
	}
	slices.Sort(names)
	builder, data := Builder{Layout: Names}, []byte(nil)
	for _, name := range names {
		data = builder.Append(data, []byte(name), []byte("value"))
	}
	for _, name := range names {
		for length := range len(name) + 1 {
			for _, sought := range []string{name[:length], name[:length] + "\x00", name[:length] + "\xff"} {
				var c Cursor
				var got []string
				c.Open(data)
				for c.SkipBelow([]byte(sought)); c.Next(); {
					got = append(got, string(c.Key))
				}
				if from, _ := slices.BinarySearch(names, sought); !slices.Equal(got, names[from:]) || c.Err() != nil {
					t.Fatalf("from %q, the page has %q, %v", sought, got, c.Err())
				}
			}
		}
	}
}

package page

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func TestStockRowsTakeAboutSixBytes(t *testing.T) {
	var b Builder
	rows := 0
	for ; !b.Full(); rows++ {
		b.Add(fmt.Appendf(nil, "larchmont/store/0412/gtin/%014d", 4012345678901+rows*249_871), []byte{2, byte(rows), 1, 0})
	}
	if _, data := b.Take(); len(data) > rows*13/2+50 {
		t.Errorf("%d rows take %d bytes", rows, len(data))
	}
}

// FuzzPage takes its input once as rows to pack, and once as a page.
func FuzzPage(f *testing.F) {
	f.Add([]byte("k0019,\x02ab\x00,k0020,\x02c\x00,k0021,\x02\x00,k1,x,k2,,k3000000000000000001,ab,k4000000000000000002,ab"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var c Cursor
		for c.Open(input); c.Next(); {
		}
		rows := slices.Collect(slices.Chunk(bytes.Split(append(input, ','), []byte(",")), 2))
		rows = slices.DeleteFunc(rows, func(row [][]byte) bool { return len(row) < 2 })
		slices.SortFunc(rows, func(a, b [][]byte) int { return bytes.Compare(a[0], b[0]) })
		var b Builder
		for _, row := range rows {
			b.Add(row[0], row[1])
		}
		_, data := b.Take()
		c.Open(data)
		for _, row := range rows {
			if !c.Next() || !bytes.Equal(c.Key, row[0]) || !bytes.Equal(c.Value, row[1]) {
				t.Fatalf("read %q = %q, %v; want %q", c.Key, c.Value, c.Err(), row)
			}
		}
		if c.Next() || c.Err() != nil {
			t.Fatalf("there is more: %q, %v", c.Key, c.Err())
		}
	})
}

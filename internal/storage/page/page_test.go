package page

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestStockRowsTakeAboutSixBytes(t *testing.T) {
	var b Builder
	var data []byte
	rows := 0
	for ; len(data) < 1000; rows++ {
		data = b.Append(data, fmt.Appendf(nil, "larchmont/store/0412/gtin/%014d", 4012345678901+rows*249_871), []byte{2, byte(rows), 1, 0})
	}
	if len(data) > rows*13/2+50 {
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
		var data []byte
		for _, row := range rows {
			data = b.Append(data, row[0], row[1])
		}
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

// FuzzFind packs some of its input's keys, and looks for all of them and their neighbours.
func FuzzFind(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		input := make([]byte, 300)
		for i := range input {
			input[i] = "0011899/:,,"[random.IntN(11)]
		}
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		keys, packed := bytes.Split(input, []byte(",")), map[string][]byte{}
		for i, key := range keys {
			if i%4 != 3 {
				packed[string(key)] = [][]byte{{2, 0}, {2, byte(i), 0}, {2, byte(i), 1, 0}, {2, byte(i), 0}, key}[i%5]
			}
		}
		var b Builder
		var data []byte
		for _, key := range slices.Sorted(maps.Keys(packed)) {
			data = b.Append(data, []byte(key), packed[key])
		}
		read := map[string][]byte{}
		var c Cursor
		for c.Open(data); c.Next(); {
			read[string(c.Key)] = bytes.Clone(c.Value)
		}
		for _, key := range keys {
			for _, sought := range []string{string(key), string(key[:len(key)/2]), string(key) + "0", string(key) + "\x00"} {
				want, has := read[sought]
				if got, found := Find(data, []byte(sought), nil); found != has || found && !bytes.Equal(got, want) {
					t.Fatalf("%q is %q, %v; a cursor reads %q, %v", sought, got, found, want, has)
				}
			}
		}
	})
}

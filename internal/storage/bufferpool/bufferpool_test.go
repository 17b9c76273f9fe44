package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchkv/larch/internal/base/epoch"
	"github.com/larchkv/larch/internal/sys/resident"
)

// content differs from that of every other page in most of its bytes.
func content(file, page int) []byte {
	return bytes.Repeat([]byte{byte(file), byte(page), byte(page >> 8)}, 100+page%50)
}

// load returns a table with as many of a file's pages as there is room for, and how many those are.
func load(p *Pool, file, pages int) (t *Table, loaded int) {
	t = p.NewTable(Lasting, pages, 0)
	for loaded < pages && t.Load(loaded, nil, content(file, loaded)) {
		loaded++
	}
	return t, loaded
}

// present counts a table's pages, and checks each.
func present(t *testing.T, table *Table, file int) (pages int) {
	t.Helper()
	for page := range table.Frames {
		if f := table.Of(page); f != 0 {
			if pages++; !bytes.Equal(table.pool.Page(f), content(file, page)) {
				t.Fatalf("page %d of file %d is wrong", page, file)
			}
		}
	}
	return pages
}

func TestALoadTakesOnlyFreeRoomAndAnOfferThatOfTheOldest(t *testing.T) {
	p := New(256 << 10)
	if p.Maintain(); p.ResidentBytes() != 0 {
		t.Errorf("a pool that is not used takes %d bytes", p.ResidentBytes())
	}
	first, loaded := load(p, 1, 2000)
	if loaded < 600 || present(t, first, 1) != loaded || p.ResidentBytes() != 256<<10 {
		t.Fatalf("%d pages were loaded, into %d bytes", loaded, p.ResidentBytes())
	}
	second := p.NewTable(Lasting, 100, 0)
	for page := range 100 {
		p.Maintain()
		second.Offer(page, content(2, page)[:5], content(2, page)[5:])
	}
	if present(t, second, 2) != 100 || first.Of(0) != 0 || present(t, first, 1) < loaded-130 {
		t.Errorf("%d old pages are left, and %d new ones", present(t, first, 1), present(t, second, 2))
	}
}

func TestTheRoomOfAClosedTableIsUsedAgainThoughOthersShareItsSegments(t *testing.T) {
	p := New(1 << 20)
	kept, closed := p.NewTable(Lasting, 2000, 0), p.NewTable(Lasting, 2000, 0)
	each := 0
	for kept.Load(each, nil, content(1, each)) && closed.Load(each, nil, content(2, each)) {
		each++
	}
	closed.Close()
	closed.Offer(0, nil, content(2, 0))
	later, loaded := load(p, 3, 2000)
	if present(t, later, 3) < each*9/10 || present(t, kept, 1) < each*9/10 || present(t, closed, 2) > 0 {
		t.Errorf("of %d pages each, %d are kept, and %d more were loaded", each, present(t, kept, 1), loaded)
	}
}

func TestPassingPagesHaveOnlyTheRoomThatLastingOnesLeave(t *testing.T) {
	p := New(1 << 20)
	first, _ := load(p, 1, 1000)
	passing := p.NewTable(Passing, 5000, 0)
	for page := range 5000 {
		p.Maintain()
		passing.Offer(page, nil, content(2, page))
	}
	if present(t, first, 1) != 1000 || present(t, passing, 2) < 1400 {
		t.Fatalf("%d lasting pages are left, beside %d passing ones", present(t, first, 1), present(t, passing, 2))
	}
	if _, loaded := load(p, 3, 5000); loaded < 1400 || present(t, first, 1) != 1000 || present(t, passing, 2) == 0 {
		t.Errorf("%d more were loaded, and %d passing ones are left", loaded, present(t, passing, 2))
	}
}

func TestALowerLimitGivesMemoryBack(t *testing.T) {
	p := New(64 << 20)
	table, loaded := load(p, 1, 100_000)
	before := resident.Bytes()
	p.SetLimit(4 << 20)
	if freed := before - resident.Bytes(); p.ResidentBytes() > 4<<20 || before > 0 && freed < 24<<20 {
		t.Errorf("the pool counts %d bytes, and the kernel got %d back", p.ResidentBytes(), freed)
	}
	if left := present(t, table, 1); left == 0 || left > loaded/8 {
		t.Errorf("%d pages of %d are left", left, loaded)
	}
}

func TestAReaderNeverSeesAPageThatIsBeingReplaced(t *testing.T) {
	const files, pages = 4, 40
	p := New(32 << 10)
	var tables [files]atomic.Pointer[Table]
	for file := range tables {
		tables[file].Store(p.NewTable(Lasting, pages, 0))
	}
	var hits atomic.Int64
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for reader := new(epoch.Reader); !done.Load(); {
				file, page := rand.IntN(files), rand.IntN(pages)
				table, section := tables[file].Load(), p.Readers.Enter(reader)
				if f := table.Of(page); f != 0 {
					for range 20 {
						if !bytes.Equal(p.Page(f), content(file, page)) {
							t.Errorf("page %d of file %d has changed under its reader", page, file)
						}
					}
					hits.Add(1)
				}
				section.Leave()
				table.Offer(page, nil, content(file, page))
			}
		})
	}
	for round := 0; (round < 60 || hits.Load() < 2000) && !t.Failed(); round++ {
		p.Maintain()
		p.SetLimit(int64(16+round%3*8) << 10)
		table, _ := load(p, round%files, pages)
		tables[round%files].Swap(table).Close()
	}
	done.Store(true)
	readers.Wait()
}

package epoch

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestAnEpochPassesOnlyAfterTheSectionsThatWereOpenInIt(t *testing.T) {
	var d Domain
	for range 3 {
		early := d.Enter(new(Reader))
		e := d.Now()
		if d.Passed(e) || d.Passed(d.Now()) {
			t.Fatal("an epoch passed while a section was open")
		}
		late := d.Enter(new(Reader))
		if early.Leave(); !d.Passed(e) {
			t.Fatal("a later section held an epoch up")
		}
		late.Leave()
	}
}

func TestNoReaderSeesMemoryThatIsBeingReused(t *testing.T) {
	var d Domain
	var shown atomic.Pointer[[64]int]
	var done atomic.Bool
	var readers sync.WaitGroup
	shown.Store(new([64]int))
	for range 2 {
		readers.Go(func() {
			for r := new(Reader); !done.Load() && !t.Failed(); {
				section := d.Enter(r)
				if seen := *shown.Load(); seen[0] != seen[63] {
					t.Errorf("a reader saw both %d and %d", seen[0], seen[63])
				}
				section.Leave()
			}
		})
	}
	spare := new([64]int)
	for round := range 100 {
		for i := range spare {
			spare[i] = round
		}
		spare = shown.Swap(spare)
		d.Wait()
	}
	done.Store(true)
	readers.Wait()
}

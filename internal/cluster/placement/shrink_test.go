package placement

import "testing"

func TestChangingTheReplicasCopiesLittleAndKeepsEveryZoneDispensable(t *testing.T) {
	for _, perZone := range []int{2, 6, 40} {
		f := fleetOf(3, perZone, perZone, perZone)
		f.Copysets = Copysets(f)
		for _, replicas := range []int{5, 3, 5, 3} {
			f.Replicas = replicas
			v, copies := &View{Layout: NewLayout(f)}, 0
			for _, set := range f.Copysets {
				r := &Range{Descriptor: on(2, set)}
				copies += len(Newcomers(r, v.Destination(r)))
			}
			each := float64(copies) / float64(len(f.Copysets))
			t.Logf("%d nodes, to %d replicas: %.2f copies a range, %d sets", len(f.Nodes), replicas, each, len(v.Sets))
			// Sets that would give their nodes too many neighbours are dropped, and their ranges must go further.
			if least := float64(replicas - 3); each > least*1.4+0.1 {
				t.Errorf("that is too many copies; %v would do", least)
			}
			f.Copysets = v.Sets
			for _, set := range v.Sets {
				zones := map[string]int{}
				for _, id := range set {
					n, _ := f.Node(id)
					if zones[n.Zone]++; zones[n.Zone] > replicas/2 || len(set) != replicas {
						t.Fatalf("%v is no set of %d that can lose zone %s", set, replicas, n.Zone)
					}
				}
			}
		}
	}
}

package placement

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchkv/larch/internal/base/keyrules"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

// fleetAt has a node for each word, which is like "east/a". Its copysets are published.
func fleetAt(replicas int, places string) *directory.Fleet {
	f := &directory.Fleet{Settings: directory.Settings{Replicas: replicas}}
	for _, place := range strings.Fields(places) {
		region, zone, _ := strings.Cut(place, "/")
		f = joined(f, zone)
		f.Nodes[len(f.Nodes)-1].Region = region
	}
	return published(f)
}

func TestNoRepairGivesAVoteToANodeWithoutARegion(t *testing.T) {
	v := wholeView(published(joined(fleetAt(3, "e c w"), "")), 1)
	v.Nodes[3].Down = true
	for _, voters := range []Copyset{{1}, {1, 2}} {
		if to := v.Destination(under(0, voters)); !slices.Equal(to, Copyset{1, 2}) {
			t.Errorf("a range on %v would go to %v", voters, to)
		}
	}
}

func TestARangeFallsShortUntilASecondRegionHasACopy(t *testing.T) {
	for places, isShort := range map[string]bool{"e e e w w w": true, "e e e w": true, "e e e e": false} {
		v, r := wholeView(fleetAt(3, places), 1), under(0, Copyset{1, 2, 3})
		why, misplacement := v.demandOf(r.Descriptor).Check(r.StayingVoters()), v.Misplacement(r)
		if (why != nil) != isShort || errors.Is(misplacement, errMisplaced) != isShort {
			t.Errorf("the first three of %s: the demand says %v, and placement %v", places, why, misplacement)
		}
	}
}

// Small fleets in two regions are tried with each list of homes. A zoning has a letter for the zone of each node.
func TestADemandAsksForAZoneWheneverItsCopysetsGiveThat(t *testing.T) {
	zonings := []string{"a", "aa", "ab", "aaa", "aab", "abc", "aabb"}
	homes := []keyrules.Placement{{}, homeIn("e"), homeIn("w"), homeIn("e", "w")}
	for _, east := range zonings {
		for _, west := range zonings {
			places := strings.ReplaceAll(east, "", " e/")[:4*len(east)] + strings.ReplaceAll(west, "", " w/")[:4*len(west)]
			for _, replicas := range []int{3, 5} {
				if len(east+west) < replicas {
					continue
				}
				l := NewLayout(published(ruled(fleetAt(replicas, places), homes...)))
				for i, p := range homes {
					d := under(i, Copyset{1}).Descriptor
					demand, survives := l.demandOf(d), true
					for _, set := range l.Allowed(d) {
						survives = survives && most(tally(l.Fleet, set, directory.Node.FailureZone)) <= replicas/2
						if why := demand.Check(set); why != nil {
							t.Errorf("%d replicas on%s with %v may be on %v, but %v", replicas, places, p.Home, set, why)
						}
					}
					if survives && !demand.SurvivesZone {
						t.Errorf("%d replicas on%s with %v survive a zone, and need not", replicas, places, p.Home)
					}
				}
			}
		}
	}
}

func TestCopysetsInTwoRegionsGiveNoZoneAMajorityIfOthersWouldNot(t *testing.T) {
	f := fleetAt(3, "e/a e/b w/a w/a")
	var shown error
	for _, set := range f.Copysets {
		if most(tally(f, set, directory.Node.FailureZone)) > 1 {
			shown = fmt.Errorf("one zone has most of %v", set)
		}
	}
	knownissue.Expect(t, "one-zone-region-has-majority", shown)
}

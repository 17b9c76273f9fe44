// Package geography says where the nodes of a local or simulated cluster are, and how far apart.
package geography

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/larchkv/larch/internal/base/roundtrip"
)

// DefaultRoundTrip is that between two regions for which Parse is given none.
const DefaultRoundTrip = 60 * time.Millisecond

// Geography is some regions and the round trips between them. The zero value is one room, whose nodes have no region.
type Geography struct {
	// Regions are taken by the nodes in turn.
	Regions []string `json:"regions"`
	// RoundTrips is keyed by two regions' names, in order, with a colon between them. Any other pair is near.
	RoundTrips map[string]time.Duration `json:"round_trips_ns"`
}

func pair(a, b string) string { return min(a, b) + ":" + max(a, b) }

// SetRoundTrip sets the round trip between two regions.
func (g *Geography) SetRoundTrip(a, b string, roundTrip time.Duration) {
	if g.RoundTrips == nil {
		g.RoundTrips = map[string]time.Duration{}
	}
	g.RoundTrips[pair(a, b)] = roundTrip
}

// OneWay returns how much longer a message takes between two regions than within one.
func (g *Geography) OneWay(a, b string) time.Duration {
	if a == b {
		return 0
	}
	return g.RoundTrips[pair(a, b)] / 2
}

// Region returns the region whose turn a node, or a store, with that index is.
func (g *Geography) Region(index int) string {
	if len(g.Regions) == 0 {
		return ""
	}
	return g.Regions[index%len(g.Regions)]
}

// Zone returns which of so many zones a node with that index is in, from zero. Each region's nodes take them in turn.
func (g *Geography) Zone(index, zones int) int { return index / max(len(g.Regions), 1) % zones }

// Parse reads the flags --regions and --round-trip. A round trip is like "60ms", for all pairs of regions that have
// none of their own, or like "east:west=70ms".
func Parse(regions, roundTrips []string) (Geography, error) {
	if len(regions) == 0 && len(roundTrips) > 0 {
		return Geography{}, errors.New("--round-trip needs --regions")
	}
	for i, name := range regions {
		if slices.Contains(regions[:i], name) {
			return Geography{}, fmt.Errorf("--regions names %s twice", name)
		}
	}
	given := map[string]time.Duration{} // the one for all other pairs has no name
	for _, text := range roundTrips {
		between, roundTrip, err := parseRoundTrip(text, regions)
		if _, twice := given[between]; err == nil && twice {
			err = errors.New("those regions have been given another already")
		}
		if err != nil {
			return Geography{}, fmt.Errorf("--round-trip %q: %w", text, err)
		}
		given[between] = roundTrip
	}
	g := Geography{Regions: regions}
	for i, a := range regions {
		for _, b := range regions[:i] {
			g.SetRoundTrip(a, b, DefaultRoundTrip)
			for _, between := range []string{"", pair(a, b)} {
				if roundTrip, ok := given[between]; ok {
					g.SetRoundTrip(a, b, roundTrip)
				}
			}
		}
	}
	return g, nil
}

func parseRoundTrip(text string, regions []string) (between string, roundTrip time.Duration, err error) {
	if names, rest, named := strings.Cut(text, "="); named {
		a, b, _ := strings.Cut(names, ":")
		if a == b || !slices.Contains(regions, a) || !slices.Contains(regions, b) {
			return "", 0, errors.New("name two different ones of the --regions, as in east:west=70ms")
		}
		between, text = pair(a, b), rest
	}
	roundTrip, err = time.ParseDuration(text)
	if err != nil || roundTrip < 0 || roundTrip > roundtrip.Max {
		return "", 0, fmt.Errorf("give a time from 0 to %v, as in 60ms or east:west=70ms", roundtrip.Max)
	}
	return between, roundTrip, nil
}

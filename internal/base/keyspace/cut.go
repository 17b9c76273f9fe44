package keyspace

import (
	"math"
	"strings"
)

// ChooseCut returns where to split between two of n sorted keys, or "" if they are all the same. miss says by what part
// of the whole a cut just before key i would miss the caller's aim.
//
// Keys that share a prefix tend to be used together. So among the cuts that miss by at most tolerance, it takes the
// prefix that ends at the shallowest slash. If no slash parts the keys there, it takes the key that misses least.
func ChooseCut(n int, key func(i int) string, miss func(i int) float64, tolerance float64) (cut string) {
	bestDepth, bestMiss := math.MaxInt, math.Inf(1)
	for i := 1; i < n; i++ {
		before, at := key(i-1), key(i)
		if before == at {
			continue
		}
		depth, missed := math.MaxInt, miss(i)
		if prefix := shortestPrefixAfter(before, at); prefix != "" && missed <= tolerance {
			at, depth = prefix, strings.Count(prefix, "/")
		}
		if depth < bestDepth || depth == bestDepth && missed < bestMiss {
			cut, bestDepth, bestMiss = at, depth, missed
		}
	}
	return cut
}

// shortestPrefixAfter returns the shortest prefix of key that ends with a slash and sorts after before, or "".
func shortestPrefixAfter(before, key string) string {
	for i := range len(key) {
		if key[i] == '/' && key[:i+1] > before {
			return key[:i+1]
		}
	}
	return ""
}

// HalvingTolerance lets a range be halved at a slash that leaves each side at least a third.
const HalvingTolerance = 1.0 / 6

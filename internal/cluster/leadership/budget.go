package leadership

import "time"

const (
	// leastBudget is the budget of a node with few replicas.
	leastBudget = 32
	// refillTime is how long a spent budget takes to come back.
	refillTime = 20 * time.Minute
)

// Budget bounds the leaderships that a node takes for the sake of balance, whatever loads and capacities do. It may
// take as many as it has replicas, which is enough to come back from an outage at once, and then a twentieth of that a
// minute.
//
// To relieve a pressed neighbour it may take as many again, or a node that had spent its budget would stay idle beside
// an overload. Every such transfer has one taker, so this bounds a cluster's too. The zero Budget is full, and so is
// that of a node that has just started.
type Budget struct {
	spent float64 // a share of the whole, so that what a node took while it had many replicas is not held against it for long
	at    time.Duration
}

// Take pays for one leadership on a node with so many replicas, and reports whether the budget had room for it.
func (b *Budget) Take(now time.Duration, replicas float64, isRelief bool) bool {
	b.spent, b.at = max(0, b.spent-float64(now-b.at)/float64(refillTime)), now
	limit := 1.0
	if isRelief {
		limit = 2
	}
	if b.spent+price(replicas) > limit {
		return false
	}
	b.spent += price(replicas)
	return true
}

// Refund undoes a Take whose transfer was never made.
func (b *Budget) Refund(replicas float64) { b.spent = max(0, b.spent-price(replicas)) }

func price(replicas float64) float64 { return 1 / max(replicas, leastBudget) }

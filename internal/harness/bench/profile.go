package bench

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// Profile is a kind of traffic.
type Profile string

const (
	// Ordinary picks keys by Zipf's law, with the popular ones scattered over the catalogue.
	Ordinary Profile = "ordinary"
	// Uniform picks every key as often as any other.
	Uniform Profile = "uniform"
	// Sale is Ordinary with ten times the traffic on 1% of the catalogue, which moves.
	Sale Profile = "sale"
	// HotKey writes to a single key, on which it keeps 100,000 holds alive. It has no reads.
	HotKey Profile = "hot"
	// Larchmont is the retailer's real shop: carts that last minutes, in a catalogue far larger than memory.
	Larchmont Profile = "larchmont"
)

const (
	zipfExponent = 0.99
	saleWidth    = 0.01
	// saleShare is the part of all traffic that a sale adds: nine times the usual, on its keys.
	saleShare = 9 * saleWidth / (1 + 9*saleWidth)
)

// habits is how shoppers behave, whichever keys they pick.
type habits struct {
	reads     float64       // share of all commands
	abandon   float64       // share of holds that are left to expire
	ttl       time.Duration // of every hold
	grace     time.Duration // after the ttl, by when a healthy cluster has expired it
	think     time.Duration // between a reserve's answer and its ending
	liveHolds int           // no hold is ended while there are this few
}

func (p Profile) habits() habits {
	if p == HotKey {
		return habits{ttl: 10 * time.Minute, liveHolds: 100_000}
	}
	return habits{reads: readShare, abandon: 0.05, ttl: 5 * time.Second, grace: expiryGrace, think: 500 * time.Millisecond}
}

// picker chooses among one partition's keys.
type picker struct {
	profile    Profile
	salePeriod time.Duration
	slots      int64
	share      float64 // of the traffic of all lanes on all machines
	onSale     float64 // share of this lane's traffic that the sale adds
	zipf       zipf
	step, skip int64 // rank r is at slot r*step+skip, modulo slots
}

func newPicker(cfg *Config, own partition, rng *rand.Rand) picker {
	keys := cfg.Catalogue.Keys
	p := picker{
		profile: cfg.Profile, salePeriod: cfg.SalePeriod, slots: own.slots,
		zipf: newZipf(own, zipfExponent), step: goldenStep(own.slots), skip: rng.Int64N(own.slots),
	}
	even := float64(own.slots) / float64(keys)
	skewed := p.zipf.weight / newZipf(newPartition(keys, 0, 1), zipfExponent).weight
	switch cfg.Profile {
	case Ordinary:
		p.share = skewed
	case Uniform:
		p.share = even
	case Sale:
		p.share = (1-saleShare)*skewed + saleShare*even
		p.onSale = saleShare * even / p.share
	case HotKey:
		if own.first == 0 {
			p.share = 1
		}
	}
	return p
}

// pick returns a slot. Generators that began together agree on where the sale is.
func (p *picker) pick(rng *rand.Rand, elapsed time.Duration) int64 {
	switch {
	case p.profile == HotKey:
		return p.skip
	case p.profile == Uniform:
		return rng.Int64N(p.slots)
	case p.profile == Sale && rng.Float64() < p.onSale:
		_, place := math.Modf(float64(1+elapsed/p.salePeriod) * math.Phi)
		return int64((place*(1-saleWidth) + rng.Float64()*saleWidth) * float64(p.slots))
	}
	return (p.zipf.draw(rng)*p.step + p.skip) % p.slots
}

// goldenStep returns a step that visits all of n slots, and keeps any run of
// consecutive visits evenly spread.
func goldenStep(n int64) int64 {
	for step := int64(float64(n)/math.Phi) + 1; ; step++ {
		a, b := step, n
		for b != 0 {
			a, b = b, a%b
		}
		if a == 1 {
			return step
		}
	}
}

// zipf draws from one partition's part of a Zipf distribution: its k-th choice
// has the weight of rank first+k*stride in the whole. The first few weights are
// exact, and the rest come from their integral, which can be inverted.
type zipf struct {
	own      partition
	exponent float64
	head     []float64 // running sums of the exact weights
	weight   float64   // of all choices
	tail     float64   // the integral at the head's end
}

func newZipf(own partition, exponent float64) zipf {
	const exactRanks = 64
	z := zipf{own: own, exponent: exponent}
	for k := range min(own.slots, exactRanks) {
		z.weight += math.Pow(float64(own.key(k)+1), -z.exponent)
		z.head = append(z.head, z.weight)
	}
	z.tail = z.integral(int64(len(z.head)))
	z.weight += z.integral(own.slots) - z.tail
	return z
}

// integral is the weight of the choices before k, plus a constant.
func (z *zipf) integral(k int64) float64 {
	stride := float64(z.own.stride)
	return math.Pow(float64(z.own.key(k)+1)-stride/2, 1-z.exponent) / (1 - z.exponent) / stride
}

func (z *zipf) draw(rng *rand.Rand) int64 {
	u, headWeight := rng.Float64()*z.weight, z.head[len(z.head)-1]
	if u <= headWeight {
		return int64(sort.SearchFloat64s(z.head, u))
	}
	stride := float64(z.own.stride)
	rank := math.Pow((u-headWeight+z.tail)*stride*(1-z.exponent), 1/(1-z.exponent))
	return min(int64((rank+stride/2-float64(z.own.first+1))/stride), z.own.slots-1)
}

package budget

import "testing"

func TestAPoolGrantsInOrder(t *testing.T) {
	p, order := &Pool{limit: 10}, ""
	ask := func(name string, bytes int) *Claim { return p.Ask(bytes, func() { order += name }) }
	first, large, withdrawn, small := ask("a", 6), ask("b", 20), ask("c", 5), ask("d", 1)
	if !first.Granted() || large.Granted() || small.Granted() {
		t.Fatal("a small claim went past a large one, or the pool was overdrawn")
	}
	withdrawn.Release()
	first.Release()
	first.Release()
	if order != "b" || p.Used() != 20 {
		t.Fatalf("granted %q, with %d bytes; a claim beyond the limit should have the pool to itself", order, p.Used())
	}
	large.Keep(9)
	if order != "bd" || p.Used() != 10 || p.Waiting() != 0 {
		t.Fatalf("granted %q, with %d bytes", order, p.Used())
	}
	cancelled := make(chan struct{})
	close(cancelled)
	if p.Await(1, cancelled) != nil || p.Waiting() != 0 {
		t.Fatal("a cancelled claim was kept")
	}
}

func TestGreedyAccountsLeaveSomeOfATryPool(t *testing.T) {
	const allowance, bite = 100, 64 << 10
	s := &TryPool{limit: 16 << 20}
	var greedy []Account
	for range 1000 {
		a := s.Open(allowance)
		for a.Try(bite) {
		}
		greedy = append(greedy, a)
	}
	modest := s.Open(allowance)
	if greedy[0].Used() > s.limit/2 || s.Used() > s.limit || !modest.Try(allowance+stepBytes) {
		t.Fatalf("the first took %d bytes, and all of them %d", greedy[0].Used(), s.Used())
	}
	modest.Force(s.limit)
	if last := s.Open(allowance); !last.Overdrawn() || !last.Try(allowance) || last.Try(1) {
		t.Fatal("an overdrawn TryPool should grant allowances, and nothing else")
	}
	modest.Close()
	for i := range greedy {
		greedy[i].Release(greedy[i].Used())
	}
	if s.Used() != 0 {
		t.Fatalf("%d bytes were never given back", s.Used())
	}
}

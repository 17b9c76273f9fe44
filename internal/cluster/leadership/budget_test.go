package leadership

import "testing"

func TestReliefMayOverdrawABudgetButOnlySoFar(t *testing.T) {
	var b Budget
	spend := func(isRelief bool) (taken int) {
		for taken < 1000 && b.Take(0, leastBudget, isRelief) {
			taken++
		}
		return taken
	}
	if forBalance, forRelief := spend(false), spend(true); forBalance != leastBudget || forRelief != leastBudget {
		t.Errorf("it paid for %d transfers for balance, and then for %d for relief", forBalance, forRelief)
	}
}

package host

import "testing"

func TestAFollowersTurnGrowsWithItsBacklogOnlyOnANodeThatRefuses(t *testing.T) {
	const some, huge = farBehindBytes + 2*turnGrowthBytes, 1 << 30
	if turn := followerTurn(huge, false); turn != usualFollowerTurn {
		t.Errorf("a follower that catches up beside callers who are all served has turns of %v", turn)
	}
	least, more, most := followerTurn(0, true), followerTurn(some, true), followerTurn(huge, true)
	if least != usualFollowerTurn || more <= least || more >= most || most != longestFollowerTurn {
		t.Errorf("on a node that refuses, the turns are %v, %v and %v", least, more, most)
	}
}

package pauseguard

import (
	"slices"
	"sync"
	"time"
)

// longestReconnect is longer than ioredis waits between two attempts to connect.
const longestReconnect = 10 * time.Second

// lockout is the latest spell in which the node kept libraries out, by refusing their handshakes or by standing still. A library keeps
// what was unanswered for as long as that lasts, and sends it on its first connection afterwards. It is this node that has held those copies up.
type lockout struct {
	mu             sync.Mutex
	local, cluster time.Duration // the clocks, when it was last brought up to date
	heard          bool

	lasted    time.Duration // from the spell's beginning to its last refusal or standstill
	leapt     time.Duration // of that, what only cluster time showed: a suspension, or a leap that followed a partition
	quiet     time.Duration // since its last refusal or standstill
	unrefused time.Duration // since the last refusal, standstills apart
	recent    []standstill  // those since then that a refusal now would be near, oldest first
}

// standstill is the lockout's fields as they were when one began.
type standstill struct{ lasted, leapt, unrefused time.Duration }

// lockLockout brings the lockout up to date, since its caller may have woken before the pulse. That caller must unlock it.
func (l *Listener) lockLockout() *lockout {
	k := &l.lockout
	k.mu.Lock()
	local := l.now()
	cluster, heard := l.clusterTime()
	passed := local - k.local
	gap := passed
	if k.heard {
		gap = max(gap, cluster-k.cluster)
	}
	k.local, k.cluster, k.heard = local, cluster, heard
	if gap > leastStandstill {
		k.extend(gap)
		k.recent = append(k.recent, standstill{k.lasted - gap, k.leapt, k.unrefused})
		k.leapt += gap - passed
	} else {
		k.quiet, k.unrefused = k.quiet+gap, k.unrefused+gap
		k.recent = slices.DeleteFunc(k.recent, func(s standstill) bool { return k.unrefused-s.unrefused > longestReconnect })
	}
	return k
}

// extend has the spell go on until now, or a new one begin. The node has just stood still for that long.
func (k *lockout) extend(stood time.Duration) {
	if k.lasted += k.quiet + stood; k.quiet > longestReconnect {
		k.lasted, k.leapt = stood, 0
	}
	k.quiet = 0
}

// NoteRefusal says that the connection's handshake was refused, for a reason that will pass.
func (in *Input) NoteRefusal() {
	if in == nil {
		return
	}
	k := in.from.lockLockout()
	defer k.mu.Unlock()
	if k.unrefused > longestReconnect && len(k.recent) > 0 {
		// Whoever was kept out before that has since had time to get in.
		k.lasted, k.leapt = k.lasted-k.recent[0].lasted, k.leapt-k.recent[0].leapt
	}
	k.extend(0)
	k.unrefused, k.recent = 0, nil
}

// AllowForLockout makes a new connection's first commands as old as the lockout, if it may be that of a library which was refused.
// A standstill alone does not count: a connection that waited through it is served, and has its age.
func (in *Input) AllowForLockout() {
	if in == nil {
		return
	}
	k := in.from.lockLockout()
	now, held, leapt := k.cluster, k.lasted+k.quiet, k.leapt
	returning := k.unrefused < min(k.lasted, longestReconnect) // no library waits much longer than it has been trying
	k.mu.Unlock()
	if returning {
		in.mu.Lock()
		defer in.mu.Unlock()
		// A leap may count the refusals' time again. That is no reason to doubt more than the first commands.
		in.sent, in.marks = min(in.sent, now-held+leapt), nil
		in.awaitResend(in.received, now, held)
		in.sent = min(in.sent, now-held)
	}
}

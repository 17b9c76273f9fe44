// Package cadence has periodic chores share their wake-ups.
//
// Waking a Go process that sleeps takes three or four threads, and costs far more than most chores do. So a node does
// them at the multiples of their periods by the wall clock. Its own chores then fall together, and its neighbours'
// heartbeats come while it is awake.
//
// The wall clock gives only the phase. If it is wrong or is set, wake-ups are not shared, and one wait is shorter.
// Clients must not use this package, since thousands of them would write to a node at the same moment.
package cadence

import "time"

// leastShare of a period lies between two runs of a chore, even if the first was late.
const leastShare = 8

// Until returns the wait for a chore's next run. It is more than an eighth of the period, and at most nine eighths.
func Until(period time.Duration) time.Duration { return until(time.Now(), period) }

func until(now time.Time, period time.Duration) time.Duration {
	return now.Add(period / leastShare).Truncate(period).Add(period).Sub(now)
}

// Sleep waits for a chore's next run.
func Sleep(period time.Duration) { time.Sleep(Until(period)) }

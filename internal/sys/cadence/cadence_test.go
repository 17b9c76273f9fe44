package cadence

import (
	"testing"
	"time"
)

func TestChoresWaitForAMultipleAndNotForEachOther(t *testing.T) {
	const period = 50 * time.Millisecond
	for range 4 {
		stuck, asked := make(chan struct{}), time.Now()
		After(period, func() { <-stuck })
		Sleep(period)
		if early := time.Until(asked.Truncate(period).Add(period)); early > time.Millisecond {
			t.Errorf("a chore ran %v before the multiple of its period", early)
		}
		stuck <- struct{}{}
	}
}

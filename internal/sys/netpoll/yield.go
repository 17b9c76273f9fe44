package netpoll

import "time"

// prompt is how soon Yield returns when the processor has nothing else to do.
const prompt = 60 * time.Microsecond

// YieldWhileBusy yields for as long as others make use of that, up to a limit.
// Go has no priorities, and this is how work that can wait comes last.
func YieldWhileBusy(limit time.Duration) {
	for start, waited := time.Now(), time.Duration(0); waited < limit; {
		Yield()
		before := waited
		waited = time.Since(start)
		if waited-before < prompt {
			return
		}
	}
}

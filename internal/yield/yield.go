// Package yield lets a busy goroutine give way to the network.
//
// Go looks for readable sockets only when a processor has nothing to run, and
// otherwise once in 10 ms. runtime.Gosched leaves its caller runnable, so while
// a few goroutines take turns that way, every message waits for those 10 ms.
// A goroutine that yields here waits as if for a socket of its own, and so runs
// again together with all whose sockets have become readable meanwhile.
package yield

import "time"

// prompt is how soon Now returns when the processor has nothing else to do.
const prompt = 60 * time.Microsecond

// WhileBusy gives way for as long as others make use of that, up to a limit.
// Go has no priorities, and this is how work that can wait comes last.
func WhileBusy(limit time.Duration) {
	for start, waited := time.Now(), time.Duration(0); waited < limit; {
		Now()
		before := waited
		if waited = time.Since(start); waited-before < prompt {
			return
		}
	}
}

// Package yield lets a busy goroutine give way to the network.
//
// Go looks for readable sockets only when a processor has nothing to run, and
// otherwise once in 10 ms. runtime.Gosched leaves its caller runnable, so while
// a few goroutines take turns that way, every message waits for those 10 ms.
// A goroutine that yields here waits as if for a socket of its own, and so runs
// again together with all whose sockets have become readable meanwhile.
package yield

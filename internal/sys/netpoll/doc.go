// Package netpoll keeps a busy process prompt, by way of the poller with which Go watches its sockets.
//
// Go looks for readable sockets only when a processor has nothing to run, and
// otherwise once in 10 ms. runtime.Gosched leaves its caller runnable, so while
// a few goroutines take turns that way, every message waits for those 10 ms.
// A goroutine that calls Yield waits as if for a socket of its own, and so runs
// again together with all whose sockets have become readable meanwhile. It first looks whether there are any,
// since in a process with an idle processor the wait would only wake that one, and move the goroutine to a cold cache.
//
// One of Go's timers belongs to the processor that set it, and another runs it
// only if that one is idle. While the collector has a processor, for a tenth of
// a second, its timers may therefore not fire at all. A Timer is a descriptor, which
// any processor finds readable together with the sockets.
package netpoll

// Package stderr lets a process that crashes end, though nobody reads its standard error.
//
// The runtime stops every goroutine, writes its report straight to descriptor 2, and only then exits. No Go code can
// interrupt that write, so the descriptor itself must refuse what it cannot take.
package stderr

package command

import "sync/atomic"

// Refusals counts callers' writes by the Code with which they were refused. Any goroutine may use it.
type Refusals [len(codeTexts)]atomic.Uint64

// Count takes a call that is about to be finished with its Status.
func (r *Refusals) Count(c *Call) {
	if c.Status != Done {
		return
	}
	for i := range c.Results {
		code, op := c.Results[i].Code, c.Commands[i].Op
		if ofCaller := !op.Internal() && !op.System(); code != OK && op.Writes() && ofCaller {
			r[code].Add(1)
		}
	}
}

// AddTo adds the counts to those of each code's word. Those that mean TRYAGAIN are left out, as no answers.
func (r *Refusals) AddTo(byWord map[string]uint64) {
	for code := range Code(len(r)) {
		if code != OK && code != NoSpace && code != Undecided {
			byWord[code.String()] += r[code].Load()
		}
	}
}

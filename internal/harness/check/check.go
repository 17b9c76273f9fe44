// Package check judges a record of what clients sent and got back against
// Larch's promises, one verdict for each.
//
// It knows the promises and nothing of how they are kept: of the system it
// imports only the vocabulary of commands. Where the documents leave a choice,
// it allows every reading. It is deterministic, and measures its effort in
// steps, not time. A search that it had to give up, like a history with too
// little in it, is a failure and never a pass.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/larchkv/larch/internal/base/command"
)

// Op is one attempt at one command, as its client saw it. A retry is another Op.
type Op struct {
	Client  int // only for people to read
	Key     string
	Command command.Command
	// Status is Unknown if no answer came, and a refusal claims that the attempt was
	// never applied. Unless it is Done, Result is at most an error's words, in Value.
	Status command.Status
	Result command.Result
	// Call and Return are read from one true clock, before sending and after the answer.
	Call, Return time.Duration
	// Pipeline, unless zero, is shared by ops that were sent together. Those on
	// one key must take effect in the order in which they stand in the history.
	Pipeline uint64
	// Format10 says that no range that can have served the attempt was of an earlier format.
	Format10 bool
	// BeforeFormat12 says that a range of an earlier format may have served the attempt.
	BeforeFormat12 bool
}

// LoadOps records an attempt at a StockLoad as what it promises to be: a stock-take,
// under its id, of each key that it took or may have taken.
func LoadOps(load Op) (ops []Op) {
	for key, count := range load.Command.LoadRows() {
		op, i := load, len(ops)
		if load.Status == command.Done && int64(i) == load.Result.N {
			break
		}
		op.Key = key
		if load.Status == command.Done {
			op.Result = command.Result{Code: load.Result.RowCode(i)}
		}
		op.Command = command.Command{Op: command.StockSet, ID: load.Command.ID, N: count, If: load.Command.If, M: load.Command.M}
		op.Command.Force = load.Command.Force
		ops = append(ops, op)
	}
	return ops
}

// Promise names something that users may rely on.
type Promise string

// The promises that a history alone can show broken.
const (
	Linearizable  Promise = "every key is linearizable"
	ScansInOrder  Promise = "scans return their keys once and in order"
	ExactlyOnce   Promise = "a repeated id gets its first answer"
	Conserved     Promise = "every count is conserved"
	HoldsLast     Promise = "no hold expires early"
	PipelineOrder Promise = "pipelined commands keep their order"
	OnlyRetryable Promise = "errors are retryable"
)

// Promises lists them, in the order of a report.
var Promises = []Promise{Linearizable, ScansInOrder, ExactlyOnce, Conserved, HoldsLast, PipelineOrder, OnlyRetryable}

// Options says how the cluster was set up, and how hard to look.
type Options struct {
	IDWindow time.Duration // ten minutes if zero
	// Budget bounds the steps of the search on one key. Zero is a few seconds' worth.
	Budget int
	// AtLeast is how many cases of each promise the history must hold.
	// One of Linearizable is always needed.
	AtLeast map[Promise]int
}

const (
	defaultIDWindow = 10 * time.Minute
	defaultBudget   = 5_000_000
)

// History judges ops, in which every key must start out absent. The ops may stand in any order.
func History(ops []Op, opts Options) *Report {
	opts.IDWindow = cmp.Or(opts.IDWindow, defaultIDWindow)
	opts.Budget = cmp.Or(opts.Budget, defaultBudget)
	r := new(Report)
	for _, p := range Promises {
		r.Of(p)
	}
	judgeErrors(r.Of(OnlyRetryable), ops, opts.IDWindow)
	for _, k := range divide(ops, r.Of(ScansInOrder)) {
		k.mergeRepeats(r.Of(ExactlyOnce), opts.IDWindow)
		k.judgeLedger(r.Of(Conserved))
		k.judgeOrder(r, opts)
	}
	for _, v := range r.Verdicts {
		need := opts.AtLeast[v.Promise]
		if v.Promise == Linearizable {
			need = max(need, 1)
		}
		v.Require(need)
	}
	return r
}

func judgeErrors(v *Verdict, ops []Op, window time.Duration) {
	for i := range ops {
		o := &ops[i]
		if o.Status == command.Done {
			continue
		}
		v.Cases++
		switch took := o.Return - o.Call; {
		case o.Status == command.Unknown || o.Status.Retryable():
		case o.Status != command.Stale:
			v.Failf("%q: %s was refused as %v %s", o.Key, describeCommand(&o.Command), o.Status, o.Result.Value)
		case took < window-window/100:
			v.Failf("%q: %s was refused as stale after only %v", o.Key, describeCommand(&o.Command), took)
		}
	}
}

// Report is a verdict for each promise.
type Report struct {
	Verdicts []*Verdict `json:"verdicts"`
}

// Of returns the verdict on p, which it adds if need be.
func (r *Report) Of(p Promise) *Verdict {
	for _, v := range r.Verdicts {
		if v.Promise == p {
			return v
		}
	}
	v := &Verdict{Promise: p}
	r.Verdicts = append(r.Verdicts, v)
	return v
}

// Add counts the cases and failures of another report into r.
func (r *Report) Add(other *Report) {
	for _, from := range other.Verdicts {
		to := r.Of(from.Promise)
		to.Cases += from.Cases
		to.Failures += from.Failures
		free := maxExamples - len(to.Examples)
		to.Examples = append(to.Examples, from.Examples[:min(free, len(from.Examples))]...)
	}
}

// Err describes every promise that was not shown to be kept.
func (r *Report) Err() error {
	var errs []error
	for _, v := range r.Verdicts {
		if !v.Kept() {
			errs = append(errs, fmt.Errorf("not shown that %s (%d failures): %s", v.Promise, v.Failures, v.Examples[0].Text))
		}
	}
	return errors.Join(errs...)
}

// maxExamples bounds the failures that a verdict describes. The rest are only counted.
const maxExamples = 8

// Verdict is what was found about one promise.
type Verdict struct {
	Promise  Promise   `json:"promise"`
	Cases    int       `json:"cases"` // in which the promise could have been broken
	Failures int       `json:"failures"`
	Examples []Failure `json:"examples,omitempty"`
}

// Failure is a broken promise, or a check that could not be completed.
type Failure struct {
	Text string `json:"text"`
	// Key and Picture, a page of HTML, are set if no order explains a key's answers.
	Key     string `json:"key,omitempty"`
	Picture []byte `json:"-"`
}

// Kept reports whether nothing was found.
func (v *Verdict) Kept() bool { return v.Failures == 0 }

// Failf records a failure.
func (v *Verdict) Failf(format string, args ...any) {
	v.fail(Failure{Text: fmt.Sprintf(format, args...)})
}

// Require fails the verdict if it rests on fewer cases than that.
func (v *Verdict) Require(cases int) {
	if v.Cases < cases {
		v.Failf("saw too little: %d cases, where %d are needed", v.Cases, cases)
	}
}

func (v *Verdict) fail(f Failure) {
	v.Failures++
	if len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, f)
	}
}

package resp

import (
	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/base/command"
)

// A DEL that names a stock record is WRONGTYPE, which promises that nothing has changed. So a DEL of several keys first
// looks at each of them. A part that has looked keeps its place in its keyQueue until all the others have.
// Every keyQueue is in the order sent, so two such commands never wait for each other.
//
// A key that becomes a stock record between the look and the delete is passed over.

// kindLook is refused only by a stock record. Every part has the memory for its reply.
var kindLook = command.Command{Op: command.Get, M: budget.MinReplyBytes}

func parseDel(t *task, keys []string) error {
	if len(keys) == 1 {
		t.add(keys[0], command.Command{Op: command.Del})
		return nil
	}
	named := make(map[string]bool, len(keys))
	t.parts = make([]part, 0, len(keys))
	for _, key := range keys {
		if !named[key] { // a second part would queue behind the first, which waits for it
			named[key] = true
			t.add(key, command.Command{Op: command.Del})
			t.parts[t.looksLeft].look = lookIsDue
			t.looksLeft++
		}
	}
	return nil
}

// lookState is how far a part has come in looking at its key.
type lookState uint8

const (
	noLook     lookState = iota // it needs none, or all the looks of its task are over
	lookIsDue                   // kindLook goes in place of its command
	lookIsDone                  // it waits for the other parts
)

// takeLook is take for a part whose look has been answered. The answer also serves the parts that were queued by the
// time it was asked for, up to a write that could change the key's kind. So a hot key's deletes still share calls.
func (p *pipeline) takeLook(first *part, res *command.Result) {
	last := p.queues.find(first.key, hashKey(first.key)).lookServes
	for part := first; part != last.next; part = part.next {
		if op := part.command.Op; op.Writes() && !op.Plain() {
			return
		}
		if part.look != lookIsDue {
			continue
		}
		if res.Code == command.WrongType {
			refused := *part
			refused.status, refused.result = command.Done, *res
			part.task.problem = refused.failure()
		}
		p.endLook(part, lookIsDone)
	}
}

// failLook follows the outcome of a part that was refused before it had looked.
func (p *pipeline) failLook(part *part) {
	if part.status == command.Unknown { // its look travelled with a write
		part.status = command.Unavailable
	}
	if part.task.problem == "" {
		part.task.problem = part.failure()
	}
	p.endLook(part, noLook)
}

func (p *pipeline) endLook(part *part, state lookState) {
	part.look = state
	if part.task.looksLeft--; part.task.looksLeft == 0 && part.task.waiting > 0 {
		p.looked = append(p.looked, part.task)
	}
}

// resumeDeletes lets the parts go on whose tasks have looked at all their keys. It precedes any answer,
// which would release the task.
func (p *pipeline) resumeDeletes() {
	for _, t := range p.looked {
		for i := range t.parts {
			if part := &t.parts[i]; part.look == lookIsDone {
				part.look = noLook
				p.unpark(part)
			}
		}
	}
	p.looked = nil
}

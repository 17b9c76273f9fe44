package resp

import (
	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/routing/router"
)

// A long STOCK.MGET first has the router glance at its keys, which needs no keyQueue for each; see router.Router.Glance.
// The parts that are left unanswered then go as any others do.
//
// Without key queues, the command keeps its place in each key's order by having the pipeline to itself. So it glances
// only if its client is waiting for it alone, and a command that comes meanwhile waits until the glance has ended.

// leastGlanceKeys are worth that wait.
const leastGlanceKeys = 8

// mayGlance reports whether a task that is about to enter the pipeline should begin with a glance.
func (c *conn) mayGlance(t *task) bool {
	if len(t.parts) < leastGlanceKeys || len(t.parts) > router.MaxGlanceKeys || t.parts[0].command.Op != command.StockGet {
		return false
	}
	isAlone := c.pipeline.head == nil && c.pipeline.queues.count == 0 && !c.parser.midCommand()
	return isAlone && c.denied == nil && c.server.node.Load().Glance != nil
}

// isGlancing reports whether the pipeline's only task is waiting for its glance.
func (p *pipeline) isGlancing() bool { return p.head != nil && p.head.glances }

// submitGlance sends the glance of a task that has just entered the pipeline. A keyQueue of no key carries it.
func (c *conn) submitGlance(t *task) {
	q := queuePool.Get().(*keyQueue)
	q.Caller, q.inbox, q.firstTask, q.isGlance = q, &c.Inbox, t, true
	t.sent = c.pipeline.now
	c.Inbox.Expect(1)
	c.Submit((*glancer)(c.server), []*command.Call{&q.Call})
	c.Weigh(len(t.parts) - 1)
}

// glancer is a Server as the command.Submitter of glances.
type glancer Server

func (s *glancer) Submit(calls []*command.Call) {
	for _, call := range calls {
		q := call.Caller.(*keyQueue)
		s.node.Load().Glance((*glancedReads)(q), q.firstTask.login.Credential())
	}
}

// glancedReads is a glance's keyQueue as router.Reads. Until it is finished, the connection leaves its parts alone.
type glancedReads keyQueue

func (q *glancedReads) Len() int         { return len(q.firstTask.parts) }
func (q *glancedReads) Key(i int) string { return q.firstTask.parts[i].key }
func (q *glancedReads) Finish()          { q.inbox.PutRun(&q.Call) }

func (q *glancedReads) Take(i int, res *command.Result) {
	part := &q.firstTask.parts[i]
	part.result, part.wasGlanced = *res, true
}

// settleGlance takes the keyQueue of a glance that has ended.
func (p *pipeline) settleGlance(q *keyQueue) {
	t := q.firstTask
	t.glances = false
	for i := range t.parts {
		if part := &t.parts[i]; part.wasGlanced {
			p.finish(part, command.Done, "")
		} else {
			p.enqueue(part)
		}
	}
	*q = keyQueue{}
	queuePool.Put(q)
}

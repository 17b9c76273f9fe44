package resp

// An overloaded node may refuse several commands for each that it serves. So it decides by the verb alone, and most
// such refusals get no task: they are counted with the pipeline's last, and follow its reply.

// maxTrailingRefusals take no more memory than their task has claimed.
const maxTrailingRefusals = 15

// admits reports whether a command goes on to be executed. If not, the node has no time for it.
func (c *conn) admits(v *verb, args []string) bool {
	if v == nil || v.local != nil || c.inMulti || c.denied != nil || !c.arrival.joined {
		return true // the port answers it
	}
	p := &c.pipeline
	c.loader.sent[v.rank] = true
	prefersToWait := c.loader.waits || v.values && (p.readsLarge || !p.sized)
	admitted := prefersToWait || c.Admit(v.rank, c.arrival.cameBy)
	if !admitted {
		p.refusedCarts.noteWords(v, args)
	}
	return admitted
}

// refuseForLoad ends the command that has been read. It returns its task, or nil if it needs none.
func (c *conn) refuseForLoad() *task {
	p := &c.pipeline
	if p.tail == nil || p.tail.trailingRefusals == maxTrailingRefusals || p.owed.any() || c.parser.trusted {
		return c.refuseCommand(overloaded)
	}
	p.tail.trailingRefusals++
	p.trailingRefusals++
	c.args = nil
	return nil
}

package route

import "github.com/larchkv/larch/internal/command"

// itemOverhead is roughly what an item takes in memory besides its strings.
const itemOverhead = 64

// TurnPage makes a Scan or a Holds ask for what follows a page, and reports
// whether anything may. The limit goes down by the page's length, perhaps to zero.
func TurnPage(key *string, c *command.Command, page *command.Result) (more bool) {
	c.N -= int64(len(page.Items))
	if c.Op == command.Scan {
		*key = page.Value
		return page.More && (c.End == "" || page.Value < c.End)
	}
	if len(page.Items) > 0 {
		c.ID = page.Items[len(page.Items)-1].Key
	}
	return page.More
}

// Gather runs a Scan or a Holds on s, page after page and range after range, and
// finishes c with one result. It stops at the command's limit, at the end, or
// after the page that takes it past maxBytes. Unless it reached the end, More is
// set, and for a Scan, Value is the key to go on from.
//
// Each page is linearizable; together they are not one atomic read.
func Gather(s command.Submitter, c *command.Call, maxBytes int) {
	g := &gatherer{submitter: s, whole: c, room: maxBytes}
	g.page = command.Call{Caller: g}
	g.page.Key, g.page.Commands = c.Key, append(g.page.Commands, c.Commands...)
	s.Submit([]*command.Call{&g.page})
}

type gatherer struct {
	submitter command.Submitter
	whole     *command.Call
	page      command.Call
	items     []command.Item
	room      int // in bytes
}

// Answer takes a page.
func (g *gatherer) Answer(page *command.Call) {
	if page.Status != command.Done {
		g.whole.Reply = page.Reply
		g.whole.Finish(page.Status)
		return
	}
	res, next := page.Results[0], &page.Commands[0]
	g.items = append(g.items, res.Items...)
	for _, it := range res.Items {
		g.room -= itemOverhead + len(it.Key) + len(it.Value)
	}
	res.More = TurnPage(&page.Key, next, &res)
	if res.Code == command.OK && res.More && next.N > 0 && g.room > 0 {
		page.Reply = command.Reply{}
		g.submitter.Submit([]*command.Call{page})
		return
	}
	res.Items = g.items
	g.whole.Reply = command.Reply{Results: append(g.whole.Results[:0], res)}
	g.whole.Finish(command.Done)
}

package route

import "github.com/larchkv/larch/internal/command"

// TurnPage makes a Scan or a Holds ask for what follows a page, and reports
// whether anything may. The limit goes down by the page's length, perhaps to zero.
func TurnPage(key *string, c *command.Command, page *command.Result) (more bool) {
	c.N -= int64(len(page.Items))
	if c.Op == command.Scan {
		*key = page.Value
		return page.More && (c.End == "" || page.Value < c.End)
	}
	if page.Value != "" {
		c.ID = page.Value
	} else if len(page.Items) > 0 {
		c.ID = page.Items[len(page.Items)-1].Key
	}
	return page.More
}

// Gather runs a Scan or a Holds on s, page after page and range after range, and
// finishes c with one result. It stops at the command's limit, at the end, or
// before the item that would take it past maxBytes, whose size it then Needs. Unless
// it reached the end, More is set, and for a Scan, Value is the key to go on from.
//
// Each page is linearizable; together they are not one atomic read.
func Gather(s command.Submitter, c *command.Call, maxBytes int) {
	g := &gatherer{submitter: s, whole: c, room: maxBytes}
	g.page = command.Call{Caller: g}
	g.page.Key, g.page.Commands = c.Key, append(g.page.Commands, c.Commands...)
	g.ask()
}

type gatherer struct {
	submitter command.Submitter
	whole     *command.Call
	page      command.Call
	items     []command.Item
	room      int // in bytes
}

func (g *gatherer) ask() {
	g.page.Reply, g.page.Commands[0].M = command.Reply{}, int64(min(max(g.room, 1), command.MaxItemBytes))
	g.submitter.Submit([]*command.Call{&g.page})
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
	for i := range res.Items {
		g.room -= res.Items[i].Size()
	}
	res.More = TurnPage(&page.Key, next, &res)
	if res.Code == command.OK && res.More && next.N > 0 && res.Needs() <= g.room {
		page.Patient = true // or a listing of many pages would never get through an overload
		g.ask()
		return
	}
	res.Items = g.items
	g.whole.Reply = command.Reply{Results: append(g.whole.Results[:0], res)}
	g.whole.Finish(command.Done)
}

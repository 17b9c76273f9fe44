package resp

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/network/auth"
	"github.com/larchkv/larch/internal/server/callers"
)

// This file has SLOWLOG and CLIENT LIST, and reports this port's slow commands. See package callers.

// defaultSlowEntries is how many SLOWLOG GET gives unless it is told, as in Redis.
const defaultSlowEntries = 10

// timeline is what a task notes for the slow log. Of a task with several parts, it has the latest of each.
type timeline struct {
	verb           string
	sent, answered time.Time
	spent          command.Spent
}

// noteIfSlow precedes the reply to a task. It reads no clock, since each turn has done so.
func (c *conn) noteIfSlow(t *task) {
	now, began := c.pipeline.now, t.arrived
	if t.feed != nil && !t.sent.IsZero() { // its caller has asked for the wait, so only its last poll counts
		began = t.sent
	}
	took := now.Sub(began)
	if !callers.Slow(took) {
		return
	}
	if len(t.parts) == 0 {
		if t.problem != "" { // it was given up before it could enter the pipeline
			c.listed.NoteSlow(now, &callers.Command{
				Verb: t.verb, Status: command.Unavailable, By: t.login.Credential(), Took: took, Connection: took,
			})
		}
		return
	}
	worst := &t.parts[0]
	for i := range t.parts {
		if t.parts[i].severity() > worst.severity() {
			worst = &t.parts[i]
		}
	}
	c.listed.NoteSlow(now, &callers.Command{
		Verb: t.verb, Key: t.parts[0].key, MoreKeys: len(t.parts) - 1,
		Status: worst.status, Code: worst.result.Code, By: t.login.Credential(),
		Took: took, Connection: cmp.Or(t.sent, t.answered).Sub(began), Reply: now.Sub(t.answered), Spent: t.spent,
	})
}

// requireAdmin refuses a command unless the connection has the admin role. Otherwise the reply waits until a second
// node has vouched for the token, as that of any command which shows keys does.
func (c *conn) requireAdmin() error {
	if err := c.grant.Require(auth.Admin); err != nil {
		return fmt.Errorf("NOPERM %w", err)
	}
	c.awaitVouch()
	return nil
}

func (c *conn) slowLog(args []string) ([]byte, error) {
	if err := c.requireAdmin(); err != nil {
		return nil, err
	}
	log := &c.server.cfg.Callers.Slow
	switch sub := strings.ToUpper(args[0]); {
	case sub == "LEN" && len(args) == 1:
		return redcon.AppendInt(nil, int64(log.CountCommands())), nil
	case sub == "RESET" && len(args) == 1:
		log.ForgetCommands()
		return ok, nil
	case sub == "GET" && len(args) == 1:
		return renderSlow(log.Commands(), defaultSlowEntries), nil
	case sub == "GET":
		count, err := integer(args[1], "the count")
		if err != nil || count < -1 {
			return nil, errors.New("ERR the count must be a number of entries, or -1 for all")
		}
		return renderSlow(log.Commands(), count), nil
	}
	return nil, errSyntax
}

// renderSlow gives each of the first records, or of all if count is negative, the six fields that Redis does. Libraries
// read no more, so where the time went is the last of the command's words.
func renderSlow(records []callers.Record, count int64) []byte {
	const fields = 6
	if count >= 0 {
		records = records[:min(count, int64(len(records)))]
	}
	b := redcon.AppendArray(nil, len(records))
	for i := range records {
		r := &records[i]
		words := []string{r.Verb, r.Key}
		if r.MoreKeys > 0 {
			words = append(words, fmt.Sprintf("... (%d more keys)", r.MoreKeys))
		}
		words = append(words, "("+r.Summary()+")")
		b = redcon.AppendInt(redcon.AppendInt(redcon.AppendArray(b, fields), r.ID), r.Ended.Unix())
		b = redcon.AppendInt(b, int64(r.Millis*1000))
		b = appendTexts(appendTexts(redcon.AppendArray(b, len(words)), words...), r.Addr, r.Name)
	}
	return b
}

// listClients answers CLIENT LIST, with the connections of all three APIs.
func (c *conn) listClients(options []string) ([]byte, error) {
	if err := c.requireAdmin(); err != nil {
		return nil, err
	}
	c.listed.NoteCommands(c.pipeline.now, 0, "CLIENT|LIST", c.login.Credential())
	clients := c.server.cfg.Callers.Clients()
	switch {
	case len(options) == 0:
	case len(options) == 2 && strings.EqualFold(options[0], "TYPE") && strings.EqualFold(options[1], "normal"):
	case len(options) == 2 && strings.EqualFold(options[0], "TYPE") &&
		containsFold(options[1:], "master", "replica", "slave", "pubsub"):
		clients = nil
	case len(options) >= 2 && strings.EqualFold(options[0], "ID"):
		wanted := map[int64]bool{}
		for _, text := range options[1:] {
			id, err := integer(text, "a client's id")
			if err != nil {
				return nil, fmt.Errorf("ERR %w", err)
			}
			wanted[id] = true
		}
		clients = slices.DeleteFunc(clients, func(client callers.Info) bool { return !wanted[client.ID] })
	default:
		return nil, errSyntax
	}
	var text []byte
	for _, client := range clients {
		text = fmt.Appendf(text, "id=%d addr=%v laddr=%v name=%s age=%d idle=%d flags=N db=0 sub=0 psub=0 multi=-1 "+
			"cmd=%s user=%s lib-name=%s lib-ver=%s tot-cmds=%d api=%s\n",
			client.ID, client.Remote, client.Local, oneWord(client.Name),
			time.Since(client.Opened)/time.Second, time.Since(client.LastActive)/time.Second,
			cmp.Or(strings.ToLower(client.LastVerb), "NULL"), cmp.Or(oneWord(client.Token), "default"),
			oneWord(client.Library), oneWord(client.LibraryVersion), client.Commands, client.API)
	}
	return appendVerbatim(nil, string(text), c.resp3), nil
}

// oneWord escapes a client's text, so that it can pass for no other field or line, and can move no terminal's cursor.
func oneWord(text string) string {
	quoted := strconv.Quote(text)
	return separatorEscaper.Replace(quoted[1 : len(quoted)-1])
}

var separatorEscaper = strings.NewReplacer(" ", `\x20`, "=", `\x3d`)

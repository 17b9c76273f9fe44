package target

import (
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/redcon"

	"github.com/larchkv/larch/internal/base/command"
)

// scripted answers each command with its key, taken as an encoded reply. An empty one hangs up.
func scripted(t *testing.T) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go redcon.Serve(l, func(conn redcon.Conn, cmd redcon.Command) {
		if len(cmd.Args[1]) == 0 {
			conn.Close()
		}
		conn.WriteRaw([]byte(strings.ReplaceAll(string(cmd.Args[1]), "|", "\r\n")))
	}, nil, nil)
	return l.Addr().String()
}

func ask(s RESP, replies ...string) []*command.Call {
	var answered sync.WaitGroup
	var calls []*command.Call
	for _, reply := range replies {
		answered.Add(1)
		calls = append(calls, &command.Call{
			Request: command.Request{Key: reply, Commands: []command.Command{{Op: command.StockGet}}},
			Caller:  command.CallerFunc(func(*command.Call) { answered.Done() }),
		})
	}
	q := NewQueue()
	defer q.Close()
	q.Submit(calls)
	s.Serve(q, PipelineDepth)
	answered.Wait()
	return calls
}

func TestReplies(t *testing.T) {
	cases := []struct {
		reply   string
		status  command.Status
		code    command.Code
		n, held int64
	}{
		{reply: "+OK|"},
		{reply: ":7|", n: 7},
		{reply: "*2|:9|:2|", n: 9, held: 2},
		{reply: "*2|$2|12|$-1|", n: 12},
		{reply: "-EXPIRED the hold ran out|", code: command.Expired},
		{reply: "-TRYAGAIN no majority|", status: command.Unavailable},
		{reply: "-TRYAGAIN\tno majority|", status: command.Unavailable},
		{reply: "-UNKNOWN retry|", status: command.Unknown},
		{reply: "-NOAUTH give a token|", status: command.Invalid},
		{reply: "", status: command.Unknown},
	}
	var replies []string
	for _, c := range cases {
		replies = append(replies, c.reply)
	}
	for i, call := range ask(RESP{Addr: scripted(t)}, replies...) {
		var res command.Result
		if call.Status == command.Done {
			res = call.Results[0]
		}
		if want := cases[i]; call.Status != want.status || res.Code != want.code || res.N != want.n || res.Held != want.held {
			t.Errorf("%q became %v, %+v", want.reply, call.Status, res)
		}
	}
}

func TestBarrierDecidesTheBatch(t *testing.T) {
	addr := scripted(t)
	for barrier, want := range map[string]command.Status{":1|": command.Done, ":0|": command.Unknown} {
		if got := ask(RESP{Addr: addr, Barrier: Begin(nil, 2, "WAIT", barrier)}, "+OK|")[0].Status; got != want {
			t.Errorf("after a barrier of %q: %v", barrier, got)
		}
	}
}

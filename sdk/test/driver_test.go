//go:build sdk

package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"
)

// settings is a driver's argument, from which it makes its one client.
type settings struct {
	Addresses []string `json:"addresses"`
	TimeoutMs int64    `json:"timeout_ms"` // by default, waitLimit
	CAFile    string   `json:"ca_file,omitempty"`
	Token     string   `json:"token,omitempty"`
	ClusterID string   `json:"cluster_id,omitempty"`
}

// request is a line of a driver's input. A driver runs its requests concurrently.
//
// Names are Python's, which the TypeScript driver puts into camel case. Here and in outcomes, {"bytes": "a\u00ff"}
// stands for bytes that need not be UTF-8, with one character for each.
type request struct {
	ID      int            `json:"id"`
	Call    string         `json:"call,omitempty"` // a method of the client
	Args    []any          `json:"args,omitempty"`
	Options map[string]any `json:"options,omitempty"`

	Batch         []request `json:"batch,omitempty"`           // takes the place of Call, and gives a list of outcomes
	Events        int       `json:"events,omitempty"`          // how many to take from the iterator of the call "feed"
	CancelAfterMs int       `json:"cancel_after_ms,omitempty"` // for asyncio only
}

func call(name string, args ...any) request { return request{Call: name, Args: args} }

func batch(requests ...request) request { return request{Batch: requests} }

// outcome is a line of a driver's output. It has a result, or an error with the fields code, message, refused,
// may_have_applied and shortages.
type outcome map[string]any

// code returns the code of the error, or OK.
func (o outcome) code() string {
	if failure, failed := o["error"].(map[string]any); failed {
		return fmt.Sprint(failure["code"])
	}
	return "OK"
}

func (o outcome) String() string {
	text, _ := json.Marshal(o) // it came from JSON
	return fmt.Sprintf("%.2000s", text)
}

// decode keeps numbers as they are written, and so exact.
func decode(t testing.TB, text []byte, into any) {
	t.Helper()
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	decoder.DisallowUnknownFields()
	must(t, decoder.Decode(into))
}

// matches reports whether got is like want. An object may have more fields than are wanted.
func matches(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, isObject := got.(map[string]any)
		for name, wanted := range want {
			if field, found := fields[name]; !found || !matches(field, wanted) {
				return false
			}
		}
		return isObject
	case []any:
		items, isList := got.([]any)
		if !isList || len(items) != len(want) {
			return false
		}
		for i := range want {
			if !matches(items[i], want[i]) {
				return false
			}
		}
		return true
	}
	return got == want
}

// driver is a running driver.
type driver struct {
	t     *testing.T
	mu    sync.Mutex
	input *json.Encoder
	// waiting has a channel for each request so far. Its place is the request's id.
	waiting []chan outcome
	exited  chan struct{}
}

// A form is one of the clients.
type form string

const (
	blocking   form = "python"
	asyncio    form = "asyncio"
	typescript form = "typescript"
)

// eachForm runs a test for each client, one after the other.
func eachForm(t *testing.T, test func(t *testing.T, f form)) {
	t.Parallel()
	for _, f := range []form{blocking, asyncio, typescript} {
		t.Run(string(f), func(t *testing.T) {
			f.command(t, "") // A test that must be skipped starts no cluster.
			test(t, f)
		})
	}
}

func (f form) command(t *testing.T, settings string) *exec.Cmd {
	if f == typescript {
		return node(t, "driver.mjs", settings)
	}
	return python(t, "sdk/python/tests/driver.py", string(f), settings)
}

// start runs a driver until the test ends. It must then exit by itself, and have complained of nothing.
func (f form) start(t *testing.T, s settings) *driver {
	t.Helper()
	s.TimeoutMs = cmp.Or(s.TimeoutMs, waitLimit.Milliseconds())
	argument, err := json.Marshal(s)
	must(t, err)
	cmd := f.command(t, string(argument))
	var complaints strings.Builder
	cmd.Stderr = &complaints
	input, err := cmd.StdinPipe()
	must(t, err)
	replies, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	d := &driver{t: t, input: json.NewEncoder(input), exited: make(chan struct{})}
	go d.deliver(replies)
	t.Cleanup(func() {
		input.Close()
		<-d.exited
		if err := cmd.Wait(); err != nil || complaints.Len() > 0 {
			t.Errorf("the driver ended with %v:\n%s", err, &complaints)
		}
	})
	d.do(call("stock_get", 0)) // This is refused unsent, and shows that the driver is up before anything is timed.
	return d
}

func (d *driver) deliver(replies io.Reader) {
	defer close(d.exited)
	decoder := json.NewDecoder(replies)
	decoder.UseNumber()
	for {
		var o outcome
		if decoder.Decode(&o) != nil {
			return
		}
		id, _ := o["id"].(json.Number).Int64() // it is the one that was sent
		d.mu.Lock()
		d.waiting[id] <- o
		d.mu.Unlock()
	}
}

// do is safe for concurrent use.
func (d *driver) do(r request) outcome {
	answered := make(chan outcome, 1)
	d.mu.Lock()
	r.ID, d.waiting = len(d.waiting), append(d.waiting, answered)
	err := d.input.Encode(r)
	d.mu.Unlock()
	select {
	case o := <-answered:
		return o
	case <-d.exited:
	case <-time.After(3 * waitLimit):
	}
	return outcome{"error": map[string]any{"code": "the driver did not answer", "message": fmt.Sprint(err)}}
}

// expect requires an outcome that matches some JSON, and returns it.
func (d *driver) expect(r request, want string) outcome {
	d.t.Helper()
	var wanted any
	decode(d.t, []byte(want), &wanted)
	got := d.do(r)
	if !matches(map[string]any(got), wanted) {
		d.t.Errorf("%.200v\n got: %v\nwant: %.2000s", r, got, want)
	}
	return got
}

func result(value any) string { return fmt.Sprintf(`{"result": %v}`, value) }

func results(outcomes ...string) string { return result("[" + strings.Join(outcomes, ",") + "]") }

// failure is an error that must also say truly whether its command may have been applied.
func failure(code string) string {
	return fmt.Sprintf(`{"error": {"code": %q, "may_have_applied": %v}}`, code, code == "UNKNOWN" || code == "STALE")
}

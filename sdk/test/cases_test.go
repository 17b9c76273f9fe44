//go:build sdk

package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/larchkv/larch/internal/harness/devcluster"
	"github.com/larchkv/larch/internal/harness/devcluster/devtest"
)

// step is a step of a case in cases.json, where "@" stands for a prefix that only this run of the case uses.
// The key "@plain" begins with the plain value "text".
type step struct {
	request
	// The outcome must match Error if there is one, and else Result. A step with neither must return nothing.
	Result any            `json:"result"`
	Error  map[string]any `json:"error"`
	// Eventually repeats the call until it has that outcome.
	Eventually bool `json:"eventually"`
	// Save has a step accept any result, which a later argument with this text then stands for.
	Save string `json:"save"`
}

func TestTheSharedCases(t *testing.T) {
	t.Parallel()
	c := devtest.Start(t, devcluster.Config{})
	goClient := dial(t, c)
	text, err := os.ReadFile("cases.json")
	must(t, err)
	var cases map[string]json.RawMessage
	decode(t, text, &cases)
	run := func(t *testing.T, do func(request) outcome) {
		for name, text := range cases {
			prefix := t.Name() + "/" + name + "/"
			must(t, goClient.Set(t.Context(), prefix+"plain", []byte("text")))
			var steps []step
			decode(t, bytes.ReplaceAll(text, []byte("@"), []byte(prefix)), &steps)
			t.Run(name, func(t *testing.T) { runSteps(t, steps, do) })
		}
	}
	t.Run("go", func(t *testing.T) { run(t, func(r request) outcome { return callGo(t, goClient, r) }) })
	for _, f := range []form{blocking, asyncio, typescript} {
		t.Run(string(f), func(t *testing.T) { run(t, f.start(t, settings{Addresses: redisPorts(c)}).do) })
	}
}

func runSteps(t *testing.T, steps []step, do func(request) outcome) {
	saved := map[string]any{}
	for number, s := range steps {
		for i, arg := range s.Args {
			if text, isText := arg.(string); isText && saved[text] != nil {
				s.Args[i] = saved[text]
			}
		}
		check := func() error {
			got, want := do(s.request), outcome{"result": s.Result}
			if s.Error != nil {
				want = outcome{"error": s.Error}
			} else if s.Save != "" {
				saved[s.Save], want["result"] = got["result"], got["result"]
			}
			if !matches(map[string]any(got), map[string]any(want)) {
				return fmt.Errorf("step %d, %s %v\n got: %v\nwant: %v", number+1, s.Call, s.Args, got, want)
			}
			return nil
		}
		if s.Eventually {
			eventually(t, check)
		} else {
			must(t, check())
		}
	}
}

// A command that the Redis port gains must reach the packages too, and a case is how it is known to.
func TestEveryStockCartAndFeedCommandHasACase(t *testing.T) {
	t.Parallel()
	cases, err := os.ReadFile("cases.json")
	must(t, err)
	port := redis.NewClient(&redis.Options{Addr: devtest.Start(t, devcluster.Config{Nodes: 1}).Node(0).Resp})
	defer port.Close()
	verbs, err := port.CommandList(t.Context(), nil).Result()
	must(t, err)
	verbs = slices.DeleteFunc(verbs, func(verb string) bool { return !strings.Contains(verb, ".") })
	if !slices.Contains(verbs, "cart.commit") {
		t.Fatalf("the port lists only %v", verbs)
	}
	for _, verb := range verbs {
		if name := strings.Replace(verb, ".", "_", 1); !bytes.Contains(cases, []byte(`"call": "`+name+`"`)) {
			t.Errorf("no case calls %s; see Adding a command in docs/clients.md", name)
		}
	}
}

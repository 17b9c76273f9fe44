package devcluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// fake returns a running node whose binary is a shell script, once that has logged "up".
func fake(t *testing.T, script string) *Node {
	dir := t.TempDir()
	n := &Node{Spec: Spec{Binary: "sh", Log: filepath.Join(dir, "log")}}
	// The first argument of a node is "start", which sh takes for the name of a script.
	t.Chdir(dir)
	if err := os.WriteFile("start", []byte(script+"; echo up; while :; do sleep 0.01; done"), 0o644); err != nil {
		t.Fatal(err)
	}
	if err := n.Spawn(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Kill)
	for n.Running() && !strings.HasSuffix(n.LogFrom(0), "up\n") {
		time.Sleep(time.Millisecond)
	}
	return n
}

func TestWhatNoFaultExcusesIsNoticed(t *testing.T) {
	for _, c := range []struct {
		name, script string
		end          func(*Node)
		broken       string
	}{
		{"a stop in good order", `trap "exit 0" TERM`, (*Node).Stop, ""},
		{"a stop before signals are handled", `true`, (*Node).Stop, ""},
		{"a kill", `true`, (*Node).Kill, ""},
		{"a stop that fails", `trap "exit 1" TERM`, (*Node).Stop, "did not stop in good order"},
		{"a panic in a stop", `trap "echo 'panic: closed twice'; exit 2" TERM`, (*Node).Stop, "closed twice"},
		{"a fatal error before a kill", `echo "fatal error: concurrent map writes"`, (*Node).Kill, "concurrent map writes"},
		{"a race in a node that runs on", `echo "WARNING: DATA RACE"`, func(*Node) {}, "DATA RACE"},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := fake(t, c.script)
			c.end(n)
			check := func() {
				if err := n.Crashed(); (err == nil) != (c.broken == "") || err != nil && !strings.Contains(err.Error(), c.broken) {
					t.Errorf("got %v, want %q", err, c.broken)
				}
			}
			check()
			n.Kill()
			n.Binary = "true"
			if err := n.Spawn(); err != nil {
				t.Fatal(err)
			}
			n.process.Load().ended.Store(true)
			check() // a later process does not hide it
		})
	}
}

//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// This file has the trials of odd and hostile input, and of the command line.

// hostile floods one node for a while in each of several ways. It must stay within its memory, and go on answering the clerks.
func (t *Trial) hostile() {
	t.open(3)
	n, large := t.few[0], strings.Repeat("v", 1<<20)
	t.need("no-large-value", n.ask("SET", "large", large) == "OK")
	set, noise := encode([]string{"SET", "large", large}), make([]byte, 1<<16)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, flood := range []struct {
		name        string
		port, links int
		bytes       []byte
		again, read bool
	}{
		{"large-writes", 1, 60, set, true, true},
		{"unread-replies", 1, 200, bytes.Repeat(encode([]string{"GET", "large"}), 100), false, false},
		{"stalled-senders", 1, 600, set[:len(set)-9], false, false},
		{"refused-commands", 1, 60, encode([]string{"NOSUCH", large, large, large}), true, false},
		{"spaces", 1, 8, bytes.Repeat([]byte(" "), 1<<16), true, true},
		{"noise-for-nodes", 0, 20, noise, true, true},
		{"noise-for-redis", 1, 20, noise, true, true},
		{"noise-for-http", 2, 20, noise, true, true},
	} {
		from, end := now(), time.Now().Add(8*time.Second)
		var senders sync.WaitGroup
		for range flood.links {
			senders.Go(func() {
				for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
					pour(n.addr(flood.port), flood.bytes, flood.again, flood.read, end)
				}
			})
		}
		senders.Wait()
		t.mu.Lock()
		served := slices.ContainsFunc(t.ledger, func(o *Op) bool {
			return o.Call > from+2*time.Second && o.Reply == ":1" && o.Via == "redis-"+n.name
		})
		for _, o := range t.ledger {
			t.expect("small-commands-wait", o.Ret < from || o.Ret-o.Call < answerWithin, flood.name, o)
		}
		t.mu.Unlock()
		t.expect("no-service", served, flood.name)
	}
	t.audit()
}

// pour sends the bytes on one connection, once or again and again, until that breaks or the time is up.
func pour(addr string, bytes []byte, again, read bool, end time.Time) {
	c, err := net.DialTimeout("tcp", addr, time.Second)
	if err != nil {
		return
	}
	defer c.Close()
	c.SetDeadline(end)
	if read {
		go func() {
			for buffer, err := make([]byte, 4096), error(nil); err == nil; _, err = c.Read(buffer) {
			}
		}()
	}
	for _, err = c.Write(bytes); again && err == nil; _, err = c.Write(bytes) {
		time.Sleep(10 * time.Millisecond)
	}
	if err == nil {
		time.Sleep(time.Until(end))
	}
}

// replies tries the edges that the load does not: sizes, overflow, the forms of numbers, and a DEL of both kinds.
func (t *Trial) replies() {
	t.open(3)
	const most = "9223372036854775807"
	long := strings.Repeat("k", 1024)
	for _, line := range []string{
		"SET " + long + " v = OK", "SET " + long + "k v = ERR", "SET n B1:1048577 = ERR", "SET n 1 = OK",
		"INCRBY n 007 = ERR", "INCRBY n -0 = ERR", "INCRBY n +1 = ERR", "INCRBY n " + most + " = ERR", "SET n 1 XX XX = OK", "SET n 2 NX XX = ERR", "GET n = $1",
		"STOCK.SET s " + most + " typo = OK", "STOCK.ADD s 5 first = ERR", "STOCK.SET s 5 recount = OK", "STOCK.ADD s 5 first = ERR",
		"STOCK.RESERVE s h 0 1000 = ERR", "STOCK.RESERVE s h -1 1000 = ERR", "STOCK.RESERVE s h 1 0 = ERR", "STOCK.RESERVE s h 1 " + most + " = ERR",
		"STOCK.SET s -1 negative = ERR", "STOCK.ADD s 1 " + long[:129] + " = ERR", "STOCK.GET s = [5 0]",
	} {
		command, want, _ := strings.Cut(line, " = ")
		got := pick(t.r, t.all()...).ask(strings.Fields(command)...)
		t.expect("reply", got == want, command[:min(60, len(command))], "gave", got)
	}
	both := t.few[0].ask("DEL", "n", "s") + " " + t.few[0].ask("GET", "n")
	t.expect("del-of-both-kinds", both == "WRONGTYPE $1" || both == ":1 nil", both)
	t.audit()
}

// hasFields says whether a JSON object, or the first of a list of them, has all the fields.
func hasFields(text json.RawMessage, fields string) (map[string]json.RawMessage, bool) {
	var object map[string]json.RawMessage
	if list := []json.RawMessage{}; json.Unmarshal(text, &list) == nil && len(list) > 0 {
		text = list[0]
	}
	json.Unmarshal(text, &object)
	return object, !slices.ContainsFunc(strings.Fields(fields), func(f string) bool { return object[f] == nil })
}

func (t *Trial) fields(text []byte, fields, list, inner string) {
	object, outer := hasFields(text, fields)
	_, nested := hasFields(object[list], inner)
	t.expect("fields", outer && nested, string(text))
}

// verbs tries the command line: founding, failing, its JSON, addresses off loopback, dev and demo.
func (t *Trial) verbs() {
	lone := t.another("lone", 1)
	lone.start(lone.newNode())
	t.open(3)
	t.expect("founds-itself", lone.all()[0].ask("SET", "k", "v") != "OK")
	id := t.clusterID()
	for _, verb := range []string{"init", "get missing", "stock commit k nohold", "stock add k 0 i --addr 127.0.0.1:1", "node drain n1", "node remove n99", "no-such-verb"} {
		out, ok := t.larch(strings.Fields(verb)...)
		t.expect("exits-zero", !ok, verb, out)
	}
	t.expect("founded-again", id != "" && id == t.clusterID())
	t.fields([]byte(t.do("status", "--json")), "ranges unavailable under_replicated problems", "nodes", "id addr live replicas leaders")
	t.fields([]byte(t.do("ranges", "--json")), "id start end leader", "replicas", "node commit applied")
	for _, flag := range []string{"--listen", "--resp", "--http"} {
		cmd := bare("start", "--data", t.dir+"/exposed", flag, fmt.Sprint("0.0.0.0:", t.port+90), "--advertise", "127.0.0.1:7400")
		timer := time.AfterFunc(5*time.Second, func() { cmd.Process.Kill() })
		out, err := cmd.CombinedOutput()
		timer.Stop()
		t.judge("P36", "starts-exposed", err != nil && strings.Contains(string(out), "--insecure"), "%s: %s", flag, out)
	}
	t.audit()
	t.dev()
	out, err := bare("demo", "--keys", "5000", "--rate", "150").CombinedOutput()
	t.expect("demo", err == nil && strings.Contains(string(out), "PASS"), string(out))
}

// dev resumes a local cluster twice, the second time after a node has lost its folder.
func (t *Trial) dev() {
	dir := t.dir + "/dev"
	for round := range 3 {
		os.Remove(dir + "/cluster.json")
		cmd := bare("dev", "--dir", dir, "--base-port", fmt.Sprint(t.port+150), "--memory", "256MiB")
		must(cmd.Start() == nil, "dev")
		var file []byte
		if t.expect("dev-not-ready", soon(time.Minute, func() bool { file, _ = os.ReadFile(dir + "/cluster.json"); return len(file) > 0 }), "round", round) {
			t.fields(file, "", "nodes", "id pid addr resp http data argv")
			out, _ := t.larch("incr", "k", "--addr", fmt.Sprint("127.0.0.1:", t.port+150))
			t.expect("dev-forgets", strings.TrimSpace(out) == fmt.Sprint(round+1), out)
		}
		cmd.Process.Signal(syscall.SIGINT)
		if cmd.Wait(); round == 1 {
			os.RemoveAll(dir + "/node2")
		}
	}
}

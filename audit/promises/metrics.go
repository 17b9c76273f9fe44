//go:build linux

package main

import (
	"bufio"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// This file reports what a run has exercised. Some of a node's paths run only under heavy traffic, and a pass says
// nothing about a path that did not run.

// metrics returns the samples of a node without TLS, by name and labels, or nothing if it does not answer.
func (n *Node) metrics() map[string]float64 {
	reply, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.addr(2) + "/metrics")
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	samples := map[string]float64{}
	for lines := bufio.NewScanner(reply.Body); lines.Scan(); {
		if name, value, _ := strings.Cut(lines.Text(), " "); strings.HasPrefix(name, "larch_") {
			samples[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return samples
}

func eventMetric(event string) string { return `larch_events_total{event="` + event + `"}` }

// events says how often a node has counted an event since it started.
func (n *Node) events(name string) int { return int(n.metrics()[eventMetric(name)]) }

var reportedEvents = []string{
	"save-audited", "save-late", "save-disputed", "merge-committed", "range-thawed",
}

// reportPaths reads a node's metrics until the load ends, and then says how much it used the paths for busy nodes.
func (l *Load) reportPaths(n *Node) {
	var samples, withPeriod, withSegments int
	totals, previous := map[string]int{}, map[string]int{}
	for ; l.ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		metrics := n.metrics()
		if len(metrics) == 0 {
			continue
		}
		samples++
		if metrics["larch_round_period_seconds"] > 0 {
			withPeriod++
		}
		if files, _ := filepath.Glob(n.data + "/state/*.saves"); files != nil {
			withSegments++
		}
		for _, event := range reportedEvents {
			count := int(metrics[eventMetric(event)])
			if hasRestarted := count < previous[event]; hasRestarted {
				previous[event] = 0
			}
			totals[event] += count - previous[event]
			previous[event] = count
		}
	}
	say("%s had a period in %d of %d samples, and saves in segments in %d; it counted %v",
		n.name, withPeriod, samples, withSegments, totals)
}

// reportAnswers says how many definite answers the history has from each interface, and how many the tallies have.
func (r *Record) reportAnswers() {
	answers := map[string]int64{}
	for _, ops := range r.Keys {
		for _, o := range ops {
			if way, _, _ := strings.Cut(o.Via, "-"); o.answered() {
				answers[way]++
			}
		}
	}
	for _, t := range r.Tallies {
		answers["tallies"] += t.Acked
	}
	say("answers: %v", answers)
}

package steward

import (
	"strings"
	"time"

	"github.com/larchkv/larch/internal/placement"
)

const (
	// rateMemory is about how far back the rate by which ranges are placed looks.
	rateMemory = 10 * time.Second
	// trialTime is how long a hot range's traffic must keep to both sides of a key before it is split there.
	trialTime = time.Second
	// maxTrials bounds the hot ranges that are sampled in a round.
	maxTrials = 64
)

// meter follows a range's traffic.
type meter struct {
	commands uint64
	at       time.Duration
	age      time.Duration // for how long it has measured the range's present keys
	latest   float64       // commands a second, over the last round
	smooth   float64
}

func (m *meter) read(commands uint64, now time.Duration) {
	if elapsed := now - m.at; m.at != 0 && elapsed > 0 && commands >= m.commands {
		m.latest = float64(commands-m.commands) / elapsed.Seconds()
		m.age += elapsed
		m.smooth += (m.latest - m.smooth) * min(1, float64(elapsed)/float64(min(m.age, rateMemory)))
		if m.smooth < 0.01 {
			m.smooth = 0
		}
	}
	m.commands, m.at = commands, now
}

// halve allows for a split, until the next reading.
func (m *meter) halve() { *m = meter{smooth: m.smooth / 2} }

// trial is a key at which a hot range may be split.
type trial struct {
	key   string
	since time.Duration
}

// cool splits the ranges that have been hot, on both sides of one key, for trialTime.
func (p *splitter) cool(led []*ward) {
	trials := 0
	for _, w := range led {
		if p.cfg.SplitRate == 0 || w.IsDirectory() || !p.balancer.Hot(w.meter.latest, p.cfg.SplitRate) {
			w.trial = trial{}
		} else if !w.busy() && trials < maxTrials {
			trials++
			p.try(w)
		}
	}
}

func (p *splitter) try(w *ward) {
	sample := p.cfg.Host.Sample(w.ID)
	switch {
	case w.trial.key == "" || !placement.Divides(w.Span, w.trial.key, sample):
		w.trial = trial{key: strings.Clone(placement.Halve(w.Span, sample)), since: p.now()}
	case p.now()-w.trial.since >= trialTime && p.divisible(w):
		p.split(w, w.trial.key, "load")
		w.trial = trial{}
	}
}

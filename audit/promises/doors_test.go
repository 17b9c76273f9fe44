//go:build linux

package main

import (
	"testing"
	"time"
)

func TestOnlyADefiniteAnswerInTimeIsAPipelinesProgress(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		reply     string
		ret, want time.Duration
	}{
		{"OK", 16 * s, 16 * s},
		{"INSUFFICIENT", 16 * s, 16 * s},
		{"TRYAGAIN", 16 * s, 10 * s},
		{"UNKNOWN", 16 * s, 10 * s},
		{"STALE", 16 * s, 10 * s},
		{"OK", 18 * s, 10 * s},
	} {
		if got := progressAfter(&Op{Reply: c.reply, Ret: c.ret}, 10*s); got != c.want {
			t.Errorf("%s at %v, after progress at 10s: got %v, want %v", c.reply, c.ret, got, c.want)
		}
	}
}

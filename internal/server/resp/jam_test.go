package resp

import (
	"errors"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/budget"
	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestAPipelineIsReadOnHoweverLongItTakesToSend(t *testing.T) {
	memory := budget.New(tinyNodeBytes)
	p := pipeline{deadlines: deadlines{timeout: timeout(DefaultTimeout), now: time.Now()}}
	p.budget, p.account, p.unwritten = memory, memory.TryPool.Open(allowanceBytes), maxUnwrittenBytes
	if !p.admit(new(task)) {
		t.Fatal("a late command is not taken even at first")
	}
	var jammed error
	if p.now = p.now.Add(time.Minute); !p.admit(new(task)) {
		jammed = errors.New("after a minute, the node reads no more until the client does")
	}
	knownissue.Expect(t, "pause-jams-pipeline", jammed)
}

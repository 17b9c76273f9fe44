package host

import (
	"testing"

	"github.com/larchkv/larch/internal/multiraft/replica"
)

func TestAMessageForARangeThatIsNotHereIsKeptForAMoment(t *testing.T) {
	var early earlyMessages
	for range maxEarlyMessages + 1 {
		early.keep(&replica.Message{Range: 10})
	}
	early.keep(&replica.Message{Range: 11})
	early.age()
	if first, second := len(early.take(10)), len(early.take(10)); first != maxEarlyMessages || second != 0 {
		t.Errorf("%d were kept, and %d of them taken twice", first, second)
	}
	early.age()
	if len(early.take(11)) > 0 {
		t.Error("one was kept for good")
	}
}

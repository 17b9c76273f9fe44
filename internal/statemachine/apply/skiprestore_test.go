package apply_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
	"github.com/larchkv/larch/internal/statemachine/apply"
	"github.com/larchkv/larch/internal/statemachine/rollforward"
	"github.com/larchkv/larch/internal/storage/statedb"
)

func TestKnownIssueARestoreIntoASkipLeavesHoldsLate(t *testing.T) {
	const ttl = time.Minute
	lateness := func(image *statedb.Image) error {
		restored, err := rollforward.Begin(image, image.Meta.Range.Span, image.Meta.Logical).Finish()
		if err != nil {
			t.Fatal(err)
		}
		left := restored.Meta.Expiries.Last() - restored.Meta.Clock
		if left < ttl-time.Second {
			t.Fatalf("a restored hold of %v has only %v left", ttl, left)
		} else if left > ttl+time.Second {
			return fmt.Errorf("a restored hold of %v has %v left", ttl, left)
		}
		return nil
	}
	before, amid := apply.ImagesAroundSkip(t, ttl)
	if err := lateness(before); err != nil {
		t.Fatal("before the skip,", err)
	}
	knownissue.Expect(t, "restore-into-skip-lengthens-holds", lateness(amid))
}

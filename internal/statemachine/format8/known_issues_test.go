package format8

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/harness/knownissue"
)

func TestAChosenWindowOfTenMinutesIsKept(t *testing.T) {
	var changed error
	if window := IDWindow(10 * time.Minute); window != 10*time.Minute {
		changed = fmt.Errorf("it becomes %v", window)
	}
	knownissue.Expect(t, "upgrade-changes-window-and-carts", changed)
}

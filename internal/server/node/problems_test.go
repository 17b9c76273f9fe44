package node

import (
	"testing"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/cluster/directory"
	"github.com/larchkv/larch/internal/server/core"
)

func TestAnUnfinishedRecoveryIsAProblemUntilItsRecordIsCleared(t *testing.T) {
	cache := directory.NewCache()
	check := recoveryCheck(&core.Member{Directory: &directory.Directory{Cache: cache}})
	for i, value := range []string{"", "yes", "mend", ""} { // the last release writes "yes"
		version := uint64(i + 1)
		record := command.Record{Name: "unfinished-recovery", Epoch: int64(version), Version: version, Value: value}
		if cache.Apply([]command.Record{record}, version); check.Present() != (value != "") {
			t.Errorf("with the record %q, the problem is present: %v", value, check.Present())
		}
		if cache.AwaitsMend() != (value == "mend") {
			t.Errorf("with the record %q, the cluster mends by itself: %v", value, cache.AwaitsMend())
		}
	}
}

package cluster

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A pass over a thousand tiny files lists them all a thousand times.
func TestATamedPebbleDoesNotFlushByItself(t *testing.T) {
	o := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true}
	tame(o)
	o.EventListener = &pebble.EventListener{FlushBegin: func(pebble.FlushInfo) { t.Error("it has begun a flush") }}
	db, err := pebble.Open("", o)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	for i := range 2000 {
		if err := db.Set(fmt.Append(nil, i), make([]byte, 50<<10), pebble.NoSync); err != nil {
			t.Fatal(err)
		}
	}
}

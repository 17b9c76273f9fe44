package node

import (
	"encoding/json"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/larchkv/larch/internal/base/observe"
	"github.com/larchkv/larch/internal/server/callers"
)

func TestTheSlowLogKeepsTheLatestInOrder(t *testing.T) {
	const keptSlowRecords = 1024
	m := newMetrics("test")
	for writes := range keptSlowRecords + 10 {
		m.SlowEntry(observe.SlowEntry{Range: 7, Writes: writes, Queue: time.Millisecond, Replicate: 30 * time.Millisecond})
	}
	m.Took(observe.Sync, observe.SlowAfter-1)
	m.Took(observe.Sync, 29*time.Millisecond)

	page := httptest.NewRecorder()
	m.callers.Slow.ServeHTTP(page, nil)
	var records []callers.Record
	for in := json.NewDecoder(page.Body); in.More(); {
		var r callers.Record
		if err := in.Decode(&r); err != nil {
			t.Fatal(err)
		}
		records = append(records, r)
	}
	if len(records) != keptSlowRecords {
		t.Fatalf("%d records are kept", len(records))
	}
	if first := records[0]; first.Writes != 11 || first.Range != 7 || first.Millis != 31 || first.ReplicateMillis != 30 {
		t.Errorf("the oldest is %+v", first)
	}
	if last := records[len(records)-1]; last.Kind != "sync" || last.Millis != 29 {
		t.Errorf("the newest is %+v", last)
	}
}

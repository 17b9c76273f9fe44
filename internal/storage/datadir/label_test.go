package datadir

import (
	"encoding/json"
	"testing"
)

// The label is saved under the names of its fields, so renaming one changes the disk format.
func TestTheLabelsEncodingChangesOnlyWithTheFormat(t *testing.T) {
	const want = `{"Format":6,"Cluster":0,"Node":0,"Store":{"Disk":0,"Incarnation":0},"DrawnAt":"","LogSalt":0,"IDWindow":0,"Recovery":0,"Incarnations":null,"History":null}`
	if got, err := json.Marshal(label{Format: format}); err != nil || string(got) != want {
		t.Errorf("the label is %s (%v); an older one would be misread, so raise the format", got, err)
	}
}

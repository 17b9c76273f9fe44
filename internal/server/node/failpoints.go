//go:build failpoints

package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/larchkv/larch/internal/base/keyspace"
	"github.com/larchkv/larch/internal/base/observe"
)

// failpoints lets a test count, slow down or hold up a node's workers at chosen
// points. A point is an observe.Event, the end of an observe.Stage, or "disk":
// any sync of a file, and any change to a folder. To crash at one, a test stalls
// there and kills the process.
//
//	PUT    /failpoints/NAME  sets a failpoint, given in JSON
//	GET    /failpoints/NAME  says how often it has been hit
//	DELETE /failpoints/NAME  lets all that it holds go on; it goes on counting
type failpoints struct {
	metrics observe.Observer
	set     sync.Map // of *failpoint, by name
}

type failpoint struct {
	Range keyspace.RangeID // zero for any
	Skip  int64            // that many are let by first
	Stall bool
	Delay time.Duration // served one hit at a time, as by a disk with one head

	seen     atomic.Int64
	head     sync.Mutex
	released chan struct{}
	release  func()
}

func (f *failpoints) find(name string) *failpoint {
	found, _ := f.set.Load(name)
	p, _ := found.(*failpoint)
	return p
}

func (f *failpoints) reach(name string, id keyspace.RangeID) {
	p := f.find(name)
	if p == nil || p.Range != 0 && p.Range != id || p.seen.Add(1) <= p.Skip {
		return
	}
	if p.Stall {
		<-p.released
	}
	p.head.Lock()
	defer p.head.Unlock()
	time.Sleep(p.Delay)
}

func (f *failpoints) observer(metrics observe.Observer) observe.Observer {
	f.metrics = metrics
	return f
}

func (f *failpoints) Event(e observe.Event, id keyspace.RangeID) {
	f.metrics.Event(e, id)
	f.reach(string(e), id)
}

func (f *failpoints) Took(s observe.Stage, d time.Duration) {
	f.metrics.Took(s, d)
	f.reach(string(s), 0)
}

func (f *failpoints) SlowEntry(e observe.SlowEntry) { f.metrics.SlowEntry(e) }

func (f *failpoints) disk(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpCreate, errorfs.OpLink, errorfs.OpRename, errorfs.OpRemove:
			f.reach("disk", 0)
		}
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && isFullAtSync(op.Path) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// isFullAtSync reports whether the file that $FAILPOINT_FULL_AT_SYNC names exists, and holds a part of path.
// Unlike the other points, this one outlasts a restart.
func isFullAtSync(path string) bool {
	file := os.Getenv("FAILPOINT_FULL_AT_SYNC")
	if file == "" {
		return false
	}
	part, err := os.ReadFile(file)
	return err == nil && strings.Contains(path, string(part))
}

func (f *failpoints) serve(mux *http.ServeMux) {
	mux.HandleFunc("/failpoints/{name}", func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("name")
		switch old := f.find(name); {
		case r.Method == http.MethodPut:
			p := &failpoint{released: make(chan struct{})}
			p.release = sync.OnceFunc(func() { close(p.released) })
			if err := json.NewDecoder(r.Body).Decode(p); err != nil {
				http.Error(w, err.Error(), http.StatusBadRequest)
				return
			}
			f.set.Store(name, p)
			if old != nil {
				old.release()
			}
		case old == nil:
			http.NotFound(w, r)
		case r.Method == http.MethodDelete:
			old.release()
		default:
			fmt.Fprint(w, max(0, old.seen.Load()-old.Skip))
		}
	})
}

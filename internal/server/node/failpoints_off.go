//go:build !failpoints

package node

import (
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/observe"
)

// failpoints does nothing in an ordinary build. The build tag of that name lets a test stall a real node at a chosen point, and so
// stage a race. It is off since the HTTP port could then stop the node: turn it on only for tests, as make full-size
// does. Its gain was not measured. See journal/tests-that-can-fail.md.
type failpoints struct{}

func (*failpoints) observer(o observe.Observer) observe.Observer { return o }
func (*failpoints) disk(fs vfs.FS) vfs.FS                        { return fs }
func (*failpoints) serve(*http.ServeMux)                         {}

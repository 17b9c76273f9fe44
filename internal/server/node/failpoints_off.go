//go:build !failpoints

package node

import (
	"net/http"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/larchkv/larch/internal/base/observe"
)

// failpoints does nothing in an ordinary build.
type failpoints struct{}

func (*failpoints) observer(o observe.Observer) observe.Observer { return o }
func (*failpoints) disk(fs vfs.FS) vfs.FS                        { return fs }
func (*failpoints) serve(*http.ServeMux)                         {}

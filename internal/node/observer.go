//go:build !failpoints

package node

import "github.com/larchkv/larch/internal/observe"

// observer returns the node's Observer. A build with failpoints puts them in front of the metrics.
func observer(metrics observe.Observer) observe.Observer { return metrics }

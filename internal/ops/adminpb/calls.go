package adminpb

import (
	"errors"
	"fmt"

	"github.com/larchkv/larch/internal/base/command"
	"github.com/larchkv/larch/internal/base/keyspace"
)

// MaxBatch bounds the splits or checks that one call starts. More are refused.
const MaxBatch = 1024

// AddresseeKey is metadata that names the node a call is meant for, in case another has taken its address.
const AddresseeKey = "larch-addressee"

// ClusterKey does the same for a call that any node of one cluster may answer. Others do not refuse it
// for good, since the next seed may be the right one.
const ClusterKey = "larch-cluster"

// Addressee returns the value of AddresseeKey for a node.
func Addressee(cluster uint64, node keyspace.NodeID) string {
	return fmt.Sprintf("%x/%d", cluster, node)
}

// ValidateSplitKey says why no range can start at key, if none can.
func ValidateSplitKey(key string) error { return (&command.Command{Op: command.Get}).Validate(key) }

// ErrCorrupt is the answer, under the code DATA_LOSS, of a node that waits with a corrupt store.
var ErrCorrupt = errors.New("the store is corrupt, and is left as it is until every range is served without it")

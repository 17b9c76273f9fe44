package clientapi

import (
	"math"

	"github.com/larchkv/larch/internal/base/command"
	larchpb "github.com/larchkv/larch/proto"
)

// A Go client that speaks stream format 4 dates its writes in a way that no range understands any more. Of all
// refusals, it shows its caller only those of its token. So it is refused in that way, with words that say what to do.
const (
	oldClientMagic  = "stream4\n"
	oldClientAdvice = "this program's Larch client is too old for the cluster, whatever its token: " +
		"rebuild the program with the version of github.com/larchkv/larch/client that the nodes run"
	// oldUnauthenticated is that client's number for command.Unauthenticated.
	oldUnauthenticated command.Status = 9
)

// isOldClient recognises the call with which such a client begins to dial.
func isOldClient(in *larchpb.TopologyRequest) bool {
	return in.GetSince() == math.MaxInt64 && in.GetStreamFormat() == ""
}

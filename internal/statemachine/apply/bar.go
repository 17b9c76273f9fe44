package apply

import (
	"bytes"
	"cmp"

	"github.com/larchkv/larch/internal/base/command"
)

// A refusal leaves no record, and so speaks only for its own copy of a request. If another copy may be on its way, that
// one could still apply once the reason has passed, and a Redis connection must hold back the key until it cannot.
//
// So a range that refuses a copy which is Resent stores a bar under the request's nonce, and ends that copy and all
// later ones Stale. The horizon would do the same ten periods later, and then forgets the bar. Neither says anything of
// the copies that came before.

// barRecord is what a barred nonce has in the place of answers. No request stores it as its answers, since one whose
// only write has no space is refused whole.
var barRecord = (&command.Result{Code: command.NoSpace}).Append(nil)

func isBar(answers []byte) bool { return bytes.Equal(answers, barRecord) }

// barIfInDoubt follows the refusal of a call, for want of space or of the right.
func (m *Machine) barIfInDoubt(call *command.Call) {
	if !call.Resent || !m.hasRoomForBars || call.Nonce == (command.Nonce{}) {
		return
	}
	m.dedup.PutUntil(m.nameNonce(call), barRecord, call.Stamp)
	m.noteNonce(call.Nonce, call.Stamp)
	call.Status, call.Reason = command.Stale, cmp.Or(call.Reason, "too few of the range's nodes have free disk space")
}

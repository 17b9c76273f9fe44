package replica

import "github.com/larchkv/larch/internal/storage/raftlog"

// A replica whose state is damaged cannot run, but its log is whole. The other members may be waiting for its answer, as
// after a power cut to all, and it is rebuilt only once they serve. So it is a witness: it answers their surveys, and
// lets them copy the end of its log.
//
// Invariant: a witness says only what the same replica would say while it was surveying, or had no leader. It changes no
// term, vote or entry. To the others it is a member that has answered and then stopped.

// IsForWitness reports whether Testify takes the message.
func (m *Message) IsForWitness() bool {
	return m.Kind == RecoveryRequest && m.Number != 0 || m.Kind == TailRequest
}

// Testify answers a message for a replica that would have begun from s.
func Testify(settings *Settings, host Host, s Start, m *Message) {
	now := settings.Runtime.Now()
	r := &Replica{
		Settings: settings, host: host, log: s.Log, desc: s.Range, self: s.Log.Replica, now: now, applied: s.Applied,
	}
	if r.log.Recovery == raftlog.Amnesiac || !r.logHas(s.Applied) {
		return // its log does not show what it may have acknowledged
	}
	r.log.Commit = max(r.log.Commit, s.Applied.Index) // commit is saved lazily
	r.clock.since, r.recovery = now, recovery{r: r}
	if m.Kind == TailRequest {
		r.sendTail(m)
	} else {
		r.recovery.oweResponse(m)
		r.recovery.sendResponses()
	}
}

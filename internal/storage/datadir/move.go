package datadir

// A copy of a folder's files is amnesiac, since it may be an old one. Its replicas recover from the other members. A
// range that is meant to have one replica has no others, and needs an operator's word instead. Config.Moved is that
// word, but it covers only the copying, and no loss of which the folder has other evidence.
//
// The word may be mistaken, so it counts only for a folder that was offered for a move when its node stopped. The
// invariant is that no process answers a client from an offered folder until another node has heard that process come
// further. So if no node has heard that, a copy of the offer has every write.

// copying says what is known of the copying with which the present incarnation began.
// The numbers are part of the disk format. A build that does not know them drops them, which is safe.
type copying uint8

const (
	// doubtfulCopying means that there was none, or that the folder has some other loss too.
	doubtfulCopying copying = iota
	// wholeCopying means that the folder is as it was offered, and shows no sign of a loss.
	wholeCopying
)

// MovedWhole reports whether the folder is amnesiac only because an operator has moved the node by copying its files.
// That word counts only for the process that it was given to, and other nodes must bear it out. It does not block.
func (s *Store) MovedWhole() bool { return s.cfg.Moved && s.currentLabel().Copying == wholeCopying }

// OfferMove durably notes that a copy of the folder, as it is now, may go on as the node. The runtime must have stopped.
func (s *Store) OfferMove() error {
	return s.updateLabel(func(l *label) { l.OfferedAt = s.Syncs() })
}

// MoveIsOffered reports whether an earlier process's offer has yet to be withdrawn.
func (s *Store) MoveIsOffered() bool { return s.currentLabel().OfferedAt != 0 }

// WithdrawOffer is called once another node has heard this process.
func (s *Store) WithdrawOffer() error {
	return s.updateLabel(func(l *label) { l.OfferedAt = 0 })
}

// NoteOutdated durably records that another node has heard this copy's original come further. That node forgets it at
// its next restart. The note lasts for as long as the folder counts as a copy.
func (s *Store) NoteOutdated() error {
	return s.updateLabel(func(l *label) { l.Outdated = l.Provenance == Copied })
}

// Outdated reports whether the folder has that note. It does not block.
func (s *Store) Outdated() bool { return s.currentLabel().Outdated }

// judgeCopying is for a folder that is about to begin an incarnation. lost says that it has a note of a loss, or no log.
func (s *Store) judgeCopying(lost bool) copying {
	isAsOffered := s.label.OfferedAt != 0 && s.label.OfferedAt == s.Log.Serial()
	showsLoss := lost || s.hasAmnesiacLog() || s.isOutrun()
	if !s.justCopied || !isAsOffered || showsLoss {
		return doubtfulCopying
	}
	return wholeCopying
}

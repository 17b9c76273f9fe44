package datadir

// A copy of a folder's files is amnesiac, since it may be an old one. Its replicas recover from the other members. A
// range that is meant to have one replica has no others, and needs an operator's word instead. Config.Moved is that
// word, but it covers only the copying, and no loss of which the folder has other evidence.

// copying says what is known of the copying with which the present incarnation began.
// The numbers are part of the disk format. A build that does not know them drops them, which is safe.
type copying uint8

const (
	// doubtfulCopying means that there was none, or that the folder has some other loss too.
	doubtfulCopying copying = iota
	// wholeCopying means that the folder shows no sign of a loss.
	wholeCopying
)

// MovedWhole reports whether the folder is amnesiac only because an operator has moved the node by copying its files.
// That word counts only for the process that it was given to, and other nodes must bear it out. It does not block.
func (s *Store) MovedWhole() bool { return s.cfg.Moved && s.currentLabel().Copying == wholeCopying }

// judgeCopying is for a folder that is about to begin an incarnation. lost says that it has a note of a loss, or no log.
func (s *Store) judgeCopying(lost bool) copying {
	if !s.justCopied || lost || s.hasAmnesiacLog() || s.isOutrun() {
		return doubtfulCopying
	}
	return wholeCopying
}

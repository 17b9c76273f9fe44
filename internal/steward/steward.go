// Package steward tends the ranges that a node leads.
package steward

import "time"

// Tuning holds the sizes and periods by which ranges are split, moved and checked.
type Tuning struct {
	SplitBytes        int64         // a larger range is halved
	SplitRate         float64       // commands a second that make a range hot; zero means never
	ReplaceAfter      time.Duration // a node absent for this long has its replicas rebuilt elsewhere
	VerifyBytesPerSec int64         // pace of background checksums on each node; zero means none
	Still             bool          // make no move or transfer for the sake of balance
}

// DefaultTuning suits a server.
func DefaultTuning() Tuning {
	return Tuning{SplitBytes: 128 << 20, ReplaceAfter: 10 * time.Minute}
}

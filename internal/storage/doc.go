// Package storage is all that a node keeps on its disk.
//
//   - datadir opens the data folder, and decides how far it can be trusted.
//   - raftlog is the one log that all of the node's ranges share.
//   - statedb has each range's rows and ids, in trees of sortedrun, which are made of page. calendar is saved with them.
//   - bufferpool keeps in memory the pages in which keys are looked up.
//   - room shares out the free space, and waits for it when there is none.
//
// Only the log is synced before an answer. The state is flushed later, always with its applied index, and the log is kept until then.
package storage

// Package statemachine turns a range's committed entries into rows.
//
//   - entry is the format of the log's entries, and apply runs them.
//   - rules is the meaning of each command, holds expires reservations, and dedup makes a repeated request apply once.
//   - carts is the two-phase commit by which a cart changes keys in several ranges.
//   - rollforward makes a range's state from a backup, and format8 opens what the last release stored.
//
// The state is a function of the log alone. Time too comes only through entries, so replicas never differ.
//
// # The history
//
// Each range has a fourth tree, under key and logical time. After a write, all that it put in the other three becomes
// one change there (statedb.Change). The changes are saved with the applied index, and follow their keys through
// splits, snapshots and checksums. An event is a change of a count; backups read them all. Each entry carries the
// window, so all replicas trim alike.
//
// A cursor is two logical times and a place among the keys. A sweep reads the span for the changes between the two
// times, and the next begins where it ended (command.Sweep). A range answers only once its logical time has reached the
// sweep's end, so it can never write behind the cursor. Sweeps end on whole seconds, and an idle range that is being
// read makes one empty entry a second.
//
// # Ids, when the count of ticks stops or the window changes
//
//   - The directory is down: the count stands still. Writes go on, and nothing is forgotten.
//   - The window is lengthened: it applies at once, to all the ids that are still remembered.
//   - The window is shortened: it applies to them too, ten periods later. By then no write that arrived under the old
//     window can apply. Below a minute, an idle Go client may have one write refused.
//   - larch recover founds the directory anew: the count begins a higher generation. Ranges void their pegs, and so
//     keep their ids for another window. Imports' deadlines pass.
//
// # What a merged range takes
//
//   - The clock: the earlier, once the slower has leapt by whole tenths of a second into the tenth of the faster. Its
//     live holds and open carts are postponed by the leap. No hold ends early or comes back, and none is late by 0.1 s.
//     Close clocks need no leap.
//   - Pegs: at each tick, what both sides' pegs cover. One side's peg says nothing of the other's ids.
//   - What is forgotten, or trimmed from the history: the lower, with a sector for the keys that had the higher.
//     Nothing goes early, and nothing comes back on the replicas that still store it.
//   - The horizon, logical time and the floor: the higher. That only refuses more.
package statemachine

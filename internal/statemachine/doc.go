// Package statemachine turns a range's committed entries into rows.
//
//   - entry is the format of the log's entries, and apply runs them.
//   - rules is the meaning of each command, holds expires reservations, and dedup makes a repeated request apply once.
//
// The state is a function of the log alone. Time too comes only through entries, so replicas never differ.
package statemachine

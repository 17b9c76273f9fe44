// Package carts is the protocol of carts and adjustments, as pure functions.
//
// A cart is one Record, in the range of its name, and one Line on each of its stock keys. The record alone decides.
// A line is a hold that never expires, and that only its record can change. Reserving is therefore the prepare phase
// of a two-phase commit, and a sale needs no other. A line takes units and no lock, so a busy product stays free.
//
// A record advances in steps. Each step has a logical time, and owes some lines a Write. Whoever leads the record's
// range sends those until they are answered, and puts the replies in the record's log as a Note (package cartdriver).
// Any message may be lost, repeated or delayed without limit. These rules keep that safe:
//
//  1. A change first grows the lines that must grow. Only when all have been granted does its version come into force,
//     and do other lines shrink. If one is refused, those that grew go back.
//  2. One write to the record is the commit point of a sale, a release or an expiry. Every line that may hold anything
//     is then owed a write.
//  3. There is one step at a time, and other commands wait for it. Only a release or an expiry cuts in.
//  4. A caller is answered only when nothing is owed, so each key has changed within the call.
//  5. The driver never gives up on a line, since an earlier leader may have heard it say yes, and have answered.
//  6. A line takes only a write whose time is later than its own, and remembers a refusal. The time comes from the
//     record, never from the sender. A note for an earlier step is ignored.
//  7. A sale has the time of the step that decided it, and rides on every write until it has been noted. A line makes
//     the sale if its own time is earlier. A release that cuts in thus neither undoes a sale nor repeats it.
//  8. An empty line is forgotten once its range's floor has passed its time, and a write from before the floor makes
//     no line. A record that is told that its step is too old repeats the step at a later time.
//  9. An ended record is forgotten only when it owes nothing.
//  10. A record that a recovery may have set back asks its lines before it decides anything. If one has taken a write
//     that the record has lost, the cart ends with a final error, and sells nothing more (see Doubt). The same
//     holds of a record whose last steps may be a fork (see DistrustTail).
//
// An adjustment is a cart whose note commits it. Its credits are lines of negative quantity, which reserve room
// below the largest count, so that no line can fail once it is committed.
//
// Lines that lie in their record's range can take their writes within its entry, and need not be stored; see local.go.
// A change can choose its keys, by asking one after another; see source.go. Rival changes are not all refused; see
// yield.go.
//
// The package's test visits every state of small instances of this protocol.
package carts

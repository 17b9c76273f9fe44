# Sourcing is a change that takes several steps

## The problem

To ship from the first of ten stores that has a product, a caller read, reserved and retried: 186 reserves for 50 orders. Nothing could keep the last two units for the shelf.

## The choice

A step's write can say "hold as much of this as leaves so many available". A key that gives less holds what it gave, and remembers that answer as it would a refusal.
The record's note then turns that line to its next key. Everything else is the ordinary change: one step at a time, a release cuts in, and a refusal sends back the lines that grew.

| Option | Why not |
|---|---|
| Ask all of a line's keys at once, and give back the excess | It takes one round for any number of keys. But each order would hold ten units for a moment, so 50 orders on 50 units would refuse each other. |
| Read the keys, and then reserve | It is what callers did. It cannot keep safety stock, and a crowd all reads the same first key. |
| A write that says how much to add | A repeated copy would take twice. The write says what the line holds at most, and its time makes a copy harmless. |

A line that its first key fills costs what a reserve does, since a step in which every key says yes is foregone. A line that needs `n` distant keys takes `n` steps.
Local keys are all asked within one entry.

Whether a cart is embedded must be known before its first step, but sourcing may never reach a distant key. So the range first works out from the rows whether it will.
Converting in the middle of a change would have been a second way to adopt lines.

**Units that the cart holds are not taken anew.** So `KEEP` never makes a cart give up what it has, and sourcing the same lines again cannot fail.

## How it was checked

The model has five instances with sourcing, among them splits, merges, floors, full disks and backups, and its replies carry quantities. Another test draws 900 commands
over ranges that split at random, and compares each allocation with a direct reading of the manual.

An ending used to free only the lines that were owed or held. A key that had given a part in an earlier step is neither (mutant `ending-forgets-a-key-that-gave-a-part`).

/// <reference types="node" preserve="true" />
// Without that line, Buffer and so Name would be `any` in a program that does not list Node's types.

/** What commands take and return. Counts have 64 bits, so they come back as bigints. */

/** A key, an id, or the name of a hold or a cart. It comes back as a string, unless its bytes are not UTF-8. */
export type Name = string | Buffer;

/** A number for a command. A `number` must be a safe integer, since any other may have been rounded. */
export type Integer = number | bigint;

/** Keys with their quantities: an object, a Map, an array of pairs, or the lines of a `Cart`. */
export type Lines = Readonly<Record<string, Integer>> | Iterable<readonly [Name, Integer] | Line>;

/** A quantity, and the keys to take it from, in order. */
export interface SourceLine {
  quantity: Integer;
  keys: readonly Name[];
  /** The fewest units that will do, which is all of them by default. */
  min?: Integer;
  /** The line takes no unit that would leave fewer than this available on a key. */
  keep?: Integer;
}

/** What became of an id or a hold. */
export type Status = "APPLIED" | "REFUSED" | "HELD" | "COMMITTED" | "RELEASED" | "EXPIRED";

/** A key's counts, from a command that does not report the shortfall. */
export interface Counts {
  onHand: bigint;
  held: bigint;
}

/** A key's counts. */
export interface Stock extends Counts {
  /** What forced changes took beyond the units that were available. */
  shortfall: bigint;
}

/** A quantity of one key. */
export interface Line {
  key: Name;
  quantity: bigint;
}

/** A live hold. A cart's line has the cart's name, and -1 for `msLeft`. */
export interface Hold {
  hold: Name;
  quantity: bigint;
  msLeft: number;
}

/** A cart. Its lines are those that it holds, or that its commit sold. */
export interface Cart {
  state: "OPEN" | "COMMITTED" | "RELEASED" | "EXPIRED";
  version: bigint;
  lastTried: bigint;
  msLeft: number;
  lines: Line[];
}

/** A cart that has not ended. Its version is zero if none was granted. */
export interface OpenCart {
  name: Name;
  version: bigint;
  msLeft: number;
}

/** One change of a key's counts, with the counts that follow it. */
export interface Event extends Stock {
  key: Name;
  /** A logical time, which orders the key's events. */
  time: bigint;
  wallMs: number;
  kind: string;
  id: Name;
  onHandDelta: bigint;
  heldDelta: bigint;
}

/** Some events, and the cursor that follows them. */
export interface FeedPage {
  cursor: string;
  events: Event[];
}

/** A key, with its counts or its plain value. */
export interface Row {
  key: Name;
  value: Counts | Buffer;
}

/**
 * Every command, as a value. Pass these to a client's `batch` or `run`, or call its method of the same name.
 *
 * All of them are safe to repeat, which is what lets a client retry. A command that is not, such as INCR, has no place
 * here. The caller chooses each id and name, and never uses one twice on a key.
 */

import {InvalidError} from "./errors.js";
import type {
  Cart, Counts, Event, FeedPage, Hold, Integer, Line, Lines, Name, OpenCart, Row, SourceLine, Status, Stock,
} from "./results.js";
import {Command, flag, integer, known, name, option, pairs, text} from "./wire.js";

const WRITE = {writes: true};

/** Reads a key's counts, which are zero for a missing key. */
export function stockGet(key: Name): Command<Stock> {
  return new Command(["STOCK.GET", name(key), "SHORT"], parseStock);
}

/** Reads the counts of one or more keys. Each is read linearizably, but not all at one moment. */
export function stockMget(keys: readonly Name[]): Command<Counts[]> {
  if (!Array.isArray(keys)) throw new InvalidError("stockMget takes an array of keys");
  const names = keys.map(name);
  return new Command(["STOCK.MGET", ...names], (reply: RawCounts[]) => reply.map(parseCounts), {keys: names});
}

/** Adds or removes stock, and returns the count on hand. `force` records what has already happened. */
export function stockAdd(key: Name, delta: Integer, id: Name, options: {force?: boolean} = {}): Command<bigint> {
  const {force} = known(options, "force");
  return new Command(["STOCK.ADD", name(key), integer(delta), name(id), ...flag("FORCE", force)], BigInt, WRITE);
}

/** Records a stock-take. With `ifOnHand`, it is refused unless that is `onHand - shortfall`. */
export function stockSet(
  key: Name, count: Integer, id: Name, options: {ifOnHand?: Integer; force?: boolean} = {},
): Command<void> {
  const {ifOnHand, force} = known(options, "ifOnHand", "force");
  const words = ["STOCK.SET", name(key), integer(count), name(id), ...option("IFEQ", ifOnHand)];
  return new Command([...words, ...flag("FORCE", force)], nothing, WRITE);
}

/** Removes a stock record, unless some of it is held. */
export function stockDel(key: Name, id: Name): Command<void> {
  return new Command(["STOCK.DEL", name(key), name(id)], nothing, WRITE);
}

/** Holds units for a time, and returns how many are still available. */
export function stockReserve(key: Name, hold: Name, quantity: Integer, ttlMs: number): Command<bigint> {
  return new Command(["STOCK.RESERVE", name(key), name(hold), integer(quantity), integer(ttlMs)], BigInt, WRITE);
}

/** Makes a hold last at least that long from now. */
export function stockExtend(key: Name, hold: Name, ttlMs: number): Command<void> {
  return new Command(["STOCK.EXTEND", name(key), name(hold), integer(ttlMs)], nothing, WRITE);
}

/** Sells the held units. */
export function stockCommit(key: Name, hold: Name): Command<void> {
  return new Command(["STOCK.COMMIT", name(key), name(hold)], nothing, WRITE);
}

/** Gives a hold up. */
export function stockRelease(key: Name, hold: Name): Command<void> {
  return new Command(["STOCK.RELEASE", name(key), name(hold)], nothing, WRITE);
}

/** Lists a key's live holds, in order of name. */
export function stockHolds(key: Name, options: {after?: Name; limit?: number} = {}): Command<Hold[]> {
  const {after, limit} = known(options, "after", "limit");
  const words = ["STOCK.HOLDS", name(key), ...(after === undefined ? [] : ["AFTER", name(after)])];
  return new Command([...words, ...option("LIMIT", limit)], parseHolds);
}

/**
 * Says what became of an id or a hold. Null means that it has not arrived, or has been forgotten.
 * For a cart or an adjustment, ask `cartGet`.
 */
export function stockStatus(key: Name, id: Name): Command<Status | null> {
  return new Command(["STOCK.STATUS", name(key), name(id)], (reply: Status | null) => reply);
}

/** Lists a key's events, oldest first. `after` is the `time` of an event. */
export function stockHistory(key: Name, options: {after?: Integer; limit?: number} = {}): Command<Event[]> {
  const {after, limit} = known(options, "after", "limit");
  return new Command(["STOCK.HISTORY", name(key), ...option("AFTER", after), ...option("LIMIT", limit)], parseEvents);
}

/** Applies every delta or none, as in a transfer. The id belongs to the whole cluster, like a cart's name. */
export function stockAdjust(id: Name, deltas: Lines): Command<void> {
  return withLines(["STOCK.ADJUST", name(id)], pairs(deltas), nothing);
}

/** Makes a cart hold exactly these lines. Versions count from 1, and a higher one replaces the lines. */
export function cartReserve(cart: Name, version: Integer, ttlMs: number, lines: Lines): Command<void> {
  return withLines(["CART.RESERVE", name(cart), integer(version), integer(ttlMs)], pairs(lines), nothing);
}

/**
 * Is like `cartReserve`, but each line takes from its keys in order. Returns what the cart now holds.
 *
 * Each shortage of an `InsufficientError` has a line's first key, and what that line could have had from all its keys.
 */
export function cartSource(cart: Name, version: Integer, ttlMs: number, lines: readonly SourceLine[]): Command<Line[]> {
  if (!isArray(lines)) throw new InvalidError("cartSource takes an array of lines");
  const encoded = Array.from(lines, sourceLine);
  const head = ["CART.SOURCE", name(cart), integer(version), integer(ttlMs)] as const;
  return new Command([...head, ...encoded.flatMap(line => line.words)], parseLines, {
    writes: true,
    keys: [head[1], ...encoded.flatMap(line => line.keys)],
    lineKeys: encoded.flatMap(line => line.keys.slice(0, 1)),
  });
}

/** Makes a cart last at least that long from now. */
export function cartExtend(cart: Name, ttlMs: number): Command<void> {
  return new Command(["CART.EXTEND", name(cart), integer(ttlMs)], nothing, WRITE);
}

/** Sells all that a cart holds. With `lines`, it sells just those and releases the rest. */
export function cartCommit(cart: Name, version: Integer, options: {lines?: Lines} = {}): Command<void> {
  const {lines} = known(options, "lines");
  const sold = lines === undefined ? [] : pairs(lines);
  if (lines !== undefined && sold.length === 0) {
    throw new InvalidError("the lines to sell are empty; leave them out to sell everything, or release the cart");
  }
  return withLines(["CART.COMMIT", name(cart), integer(version)], sold, nothing);
}

/** Sells these lines, and holds the rest under this higher version. */
export function cartSell(cart: Name, version: Integer, lines: Lines): Command<void> {
  return withLines(["CART.SELL", name(cart), integer(version)], pairs(lines), nothing);
}

/** Gives a cart up. */
export function cartRelease(cart: Name): Command<void> {
  return new Command(["CART.RELEASE", name(cart)], nothing, WRITE);
}

/** Reads a cart. Null means that there is none, or that it has been forgotten. */
export function cartGet(cart: Name): Command<Cart | null> {
  return new Command(["CART.GET", name(cart)], parseCart);
}

/** Lists the open carts whose names are from `start` up to `end`. An empty end is no bound. */
export function cartList(start: Name, end: Name, options: {limit?: number} = {}): Command<OpenCart[]> {
  const {limit} = known(options, "limit");
  return new Command(["CART.LIST", name(start), name(end), ...option("LIMIT", limit)], parseOpenCarts, {keys: []});
}

/** Returns a cursor for the changes from now on, of the keys from `start` up to `end`. An empty end is no bound. */
export function feedStart(start: Name, end: Name): Command<string> {
  return new Command(["FEED.START", name(start), name(end)], String, {keys: []});
}

/**
 * Reads the events after a cursor, and waits up to `waitMs` for some. The wait is added to the timeout.
 * With `crosses`, it reads only those that take `onHand - held` from above that level to at most it, or back.
 */
export function feedRead(
  cursor: string,
  options: {limit?: number; waitMs?: number; crosses?: Integer} = {},
): Command<FeedPage> {
  const {limit, waitMs = 0, crosses} = known(options, "limit", "waitMs", "crosses");
  const words = ["FEED.READ", name(cursor), ...option("LIMIT", limit), "WAIT", integer(waitMs)];
  words.push(...option("CROSSES", crosses));
  const parse = ([next, events]: [Buffer, RawEvent[]]) => ({cursor: String(next), events: parseEvents(events)});
  return new Command(words, parse, {keys: [], waitMs: Math.max(waitMs, 0)});
}

/** Lists the keys from `start` up to `end`, as RANGE does. An empty end is no bound. */
export function scan(start: Name, end: Name, options: {limit?: number} = {}): Command<Row[]> {
  const {limit} = known(options, "limit");
  return new Command(["RANGE", name(start), name(end), ...option("LIMIT", limit)], parseRows, {keys: []});
}

function withLines<T>(head: [string, Name, ...Name[]], lines: Name[], parse: (reply: never) => T): Command<T> {
  const lineKeys = lines.filter((_, i) => i % 2 === 0);
  return new Command([...head, ...lines], parse, {writes: true, keys: [head[1], ...lineKeys], lineKeys});
}

/** Is `Array.isArray`, which would make the items of a readonly array `any`. */
function isArray(value: unknown): boolean {
  return Array.isArray(value);
}

function sourceLine(line: SourceLine): {words: Name[]; keys: Name[]} {
  const {quantity, keys: given, min, keep} = known(line, "quantity", "keys", "min", "keep");
  if (!isArray(given) || given.length === 0) throw new InvalidError("a line's keys must be an array of one or more");
  const keys = Array.from(given, name);
  const options = [...option("MIN", min), ...option("KEEP", keep)];
  return {words: ["LINE", integer(quantity), ...options, "FROM", integer(keys.length), ...keys], keys};
}

type RawCounts = [string, string];
type RawEvent = [Buffer, string, string, Buffer, Buffer, string, string, string, string, string];
type RawCart = [Cart["state"], string, string, string, [Buffer, string][]];

function nothing(): void {
  // The reply is OK.
}

function parseCounts([onHand, held]: RawCounts): Counts {
  return {onHand: BigInt(onHand), held: BigInt(held)};
}

function parseStock([onHand, held, shortfall]: [string, string, string]): Stock {
  return {onHand: BigInt(onHand), held: BigInt(held), shortfall: BigInt(shortfall)};
}

function parseHolds(reply: [Buffer, string, string][]): Hold[] {
  return reply.map(([hold, quantity, ms]) => ({hold: text(hold), quantity: BigInt(quantity), msLeft: Number(ms)}));
}

function parseCart(reply: RawCart | null): Cart | null {
  if (reply === null) return null;
  const [state, version, lastTried, msLeft, rawLines] = reply;
  const lines = parseLines(rawLines);
  return {state, version: BigInt(version), lastTried: BigInt(lastTried), msLeft: Number(msLeft), lines};
}

function parseLines(reply: [Buffer, string][]): Line[] {
  return reply.map(([key, quantity]) => ({key: text(key), quantity: BigInt(quantity)}));
}

function parseOpenCarts(reply: [Buffer, string, string][]): OpenCart[] {
  return reply.map(([cart, version, ms]) => ({name: text(cart), version: BigInt(version), msLeft: Number(ms)}));
}

function parseEvents(reply: RawEvent[]): Event[] {
  return reply.map(([key, time, wallMs, kind, id, onHandDelta, heldDelta, onHand, held, shortfall]) => ({
    key: text(key),
    time: BigInt(time),
    wallMs: Number(wallMs),
    kind: String(kind),
    id: text(id),
    onHandDelta: BigInt(onHandDelta),
    heldDelta: BigInt(heldDelta),
    ...parseStock([onHand, held, shortfall]),
  }));
}

function parseRows(reply: [Buffer, RawCounts | Buffer][]): Row[] {
  return reply.map(([key, value]) => ({key: text(key), value: Array.isArray(value) ? parseCounts(value) : value}));
}

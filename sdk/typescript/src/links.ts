/** A connection, with what it has learnt of its node. */

import type {Address, Connection} from "./connection.js";

// Writes share a date for this long, which spares a busy connection most of the commands that give one.
const DATE_LASTS_MS = 100;
// A date is ahead by whatever time the ticks have lost since one was heard, and hides as much of a copy's delay.
// Ids are kept for seven tenths of a window more than need be, and for 3.5 s at least, so a tick lasts no longer.
// It lasts for a minute at most, which is how often a cluster ticks by default.
const TICK_LASTS_WINDOWS = 0.7, SHORTEST_TICK_MS = 3500, LONGEST_TICK_MS = 60_000;
// A node that has refused everything for this long may be cut off, and a new connection may reach another.
const LONGEST_REFUSAL_MS = 1000;

/**
 * Dates each write by the cluster's ticks, which count milliseconds, with CLIENT SENTAT.
 *
 * The node refuses a write whose date is so old that another copy may have been applied and forgotten. So none counts
 * twice, though a proxy delivers it late, or this machine sleeps, or the id window changes. If our clock has stood
 * still, the date is only too early.
 */
export class Link {
  #date: number | undefined;
  #dateLastsUntil = -Infinity;
  #tick: number | undefined;
  #tickHeardAt = 0;
  #tickLastsMs = SHORTEST_TICK_MS;
  #refusingSince: number | undefined;

  constructor(readonly address: Address, readonly connection: Connection) {}

  /** Takes a tick that the node has just told. */
  hearTick(tick: number): void {
    this.#tick = tick;
    this.#tickHeardAt = performance.now();
  }

  /** Takes the id window that the node has just told. */
  hearIdWindow(windowMs: number): void {
    this.#tickLastsMs = Math.min(Math.max(TICK_LASTS_WINDOWS * windowMs, SHORTEST_TICK_MS), LONGEST_TICK_MS);
  }

  /** Reports whether the ticks may have lost so much time since the last that a date would be false. */
  hasOldTick(): boolean {
    return this.#tick !== undefined && performance.now() - this.#tickHeardAt > this.#tickLastsMs;
  }

  /** Estimates the tick at a time of `performance.now`. */
  tickAt(moment: number): number {
    return Math.max((this.#tick ?? 0) + Math.floor(moment - this.#tickHeardAt), 1);
  }

  /**
   * Dates the writes that are sent next, and returns that date, unless the node's release has none. Repeats bring the
   * date of their first copy.
   */
  dateWrites(now: number, firstDate?: number): number | undefined {
    if (this.#tick === undefined || (!firstDate && now < this.#dateLastsUntil)) return this.#date;
    this.#date = firstDate ?? this.tickAt(now);
    this.#dateLastsUntil = firstDate ? -Infinity : now + DATE_LASTS_MS;
    this.connection.sendAhead(["CLIENT", "SENTAT", String(this.#date)]).then(
      tick => { this.hearTick(Number(tick)); },
      () => { this.#dateLastsUntil = -Infinity; },
    );
    return this.#date;
  }

  /** Follows an exchange in which some call got its answer. */
  noteService(): void {
    this.#refusingSince = undefined;
  }

  /** Follows an exchange in which no call did. It gives up a connection that only refuses. */
  noteRefusal(sentAt: number): void {
    this.#refusingSince ??= sentAt;
    this.#dateLastsUntil = -Infinity; // The date may have been the reason.
    if (performance.now() - this.#refusingSince >= LONGEST_REFUSAL_MS) this.connection.retire();
  }
}

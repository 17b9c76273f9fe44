/** A connection, with what it has learnt of its node. */

import type {Address, Connection} from "./connection.js";

// Writes share a date for this long, which spares a busy connection most of the commands that give one.
const DATE_LASTS_MS = 100;
// A date is as early as its tick is old, and ticks come a tenth of the id window apart. So this leaves a write a fifth
// of the window for its repeats. A tick lasts for a minute at most, in case the window has been shortened.
const TICK_LASTS_WINDOWS = 0.7, LONGEST_TICK_MS = 60_000;
// A node that has refused everything for this long may be cut off, and a new connection may reach another.
const LONGEST_REFUSAL_MS = 1000;

/**
 * Dates each write by the cluster's ticks, which count milliseconds, with CLIENT SENTAT.
 *
 * The node refuses a write whose date is so old that another copy may have been applied and forgotten. So none counts
 * twice, though a proxy delivers it late, or this machine sleeps, or the id window changes. A date is never later
 * than a tick that has been heard, since the ticks can stand still while our clock runs on.
 */
export class Link {
  #date: number | undefined;
  #dateLastsUntil = -Infinity;
  #tick: number | undefined;
  #tickHeardAt = 0;
  #tickLastsMs = 0;
  #refusingSince: number | undefined;

  constructor(readonly address: Address, readonly connection: Connection) {}

  /** Takes a tick that the node has just told. */
  hearTick(tick: number): void {
    this.#tick = tick;
    this.#tickHeardAt = performance.now();
  }

  /** Takes the id window that the node has just told. */
  hearIdWindow(windowMs: number): void {
    this.#tickLastsMs = Math.min(TICK_LASTS_WINDOWS * windowMs, LONGEST_TICK_MS);
  }

  /** Follows a sign that the window has been shortened. The next write asks for it. */
  forgetIdWindow(): void {
    this.#tickLastsMs = -1;
  }

  /** Reports whether a write that had the last tick for its date could not be repeated for long enough. */
  hasOldTick(): boolean {
    return this.#tick !== undefined && performance.now() - this.#tickHeardAt > this.#tickLastsMs;
  }

  /** Returns a tick that had been counted by a time of `performance.now`, give or take one period. */
  tickAt(moment: number): number {
    return Math.max((this.#tick ?? 0) - Math.floor(Math.max(this.#tickHeardAt - moment, 0)), 1);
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

/** A connection to one node, which many calls share. It never reconnects, and never sends anything twice. */

import {subscribe, unsubscribe} from "node:diagnostics_channel";
import {once} from "node:events";
import {connect, type LookupFunction, type Socket} from "node:net";
import type {ConnectionOptions} from "node:tls";
import {createClient, ErrorReply, RESP_TYPES} from "@redis/client";
import type {Name} from "./results.js";

/** Where a node's Redis port listens. */
export interface Address {
  host: string;
  port: number;
  /** As the caller gave it. */
  text: string;
}

export interface Credentials {
  tls?: ConnectionOptions | undefined;
  token?: string | undefined;
}

/** How long to wait: until a node has been silent for `patienceMs`, or until a deadline of `performance.now`. */
export interface Limits {
  patienceMs: number;
  deadline: number;
}

/** Takes the replies that came, in order, and why there are no more if some are missing. */
export type OnReplies = (replies: unknown[], failure: Error | undefined) => void;

/** A caller that awaits some replies, of which an error is an `ErrorReply`. */
interface Waiter {
  readonly begunAt: number;
  readonly limits: Limits;
  readonly replies: unknown[];
  readonly done: OnReplies;
  ended: boolean;
  next: Waiter | undefined;
}

// Node takes a longer timer for one of a millisecond.
export const LONGEST_TIMER_MS = 2 ** 31 - 1;
// A wait looks so often for a part of a reply. A node that freezes within one is left that much later.
const LOOKS_PER_PATIENCE = 4;

function newTemplate() {
  return createClient({
    RESP: 2,
    disableOfflineQueue: true,
    disableClientInfo: true,
    // Numbers are read as text, since the library would round those beyond 2^53.
    commandOptions: {timeout: 0, typeMapping: {[RESP_TYPES.NUMBER]: String, [RESP_TYPES.BLOB_STRING]: Buffer}},
  });
}

// createClient builds a class of all Redis's commands, for tens of milliseconds. Duplicates share their original's.
let template: ReturnType<typeof newTemplate> | undefined;

function newRedisClient({host, port}: Address, {tls, token}: Credentials, lookup: LookupFunction, signal: AbortSignal) {
  const socket = {host, port, lookup, signal, reconnectStrategy: false as const, connectTimeout: LONGEST_TIMER_MS};
  template ??= newTemplate();
  return template.duplicate({socket: tls ? {...tls, ...socket, tls: true} : socket, password: token});
}

/** Runs a function, and returns its result with the socket that it has opened. The library shows no other way to it. */
function withSocket<T>(open: () => T): [T, Socket | undefined] {
  let socket: Socket | undefined;
  const take = (message: unknown) => { socket = (message as {socket: Socket}).socket; };
  subscribe("net.client.socket", take);
  try {
    return [open(), socket];
  } finally {
    unsubscribe("net.client.socket", take);
  }
}

/**
 * The library gives each reply to the promise of its own command, so a late reply reaches no other call.
 *
 * A caller that gives up retires the connection, which then takes no new calls. Those that are under way keep their own
 * limits, and the last of them closes it.
 */
export class Connection {
  readonly #redis: ReturnType<typeof newRedisClient>;
  readonly #aborter = new AbortController(); // Only this can stop a socket that is still connecting.
  // The waiters form a list, from the oldest that has not ended. With a Set, the collector would double a call's cost.
  #first: Waiter | undefined;
  #last: Waiter | undefined;
  #retired = false;
  #tcp: Socket | undefined; // With TLS, this is the socket beneath it.
  #abandoned = false; // Some caller has stopped waiting, so its commands may still be on their way.
  #heardAt = 0; // When the node was last heard, for any call.
  #heardBytes = 0; // How many bytes had come by then.
  // One timer serves all waiters, which is much cheaper than one for each. It fires no later than any of them is due.
  #timer: NodeJS.Timeout | undefined;
  #timerAt = Infinity;

  constructor(address: Address, {tls, token}: Credentials, lookup: LookupFunction) {
    if (tls) {
      // A TLS socket cannot be reset, so it is laid over a socket of our own, whose errors it reports.
      this.#tcp = connect({host: address.host, port: address.port, lookup, noDelay: true, keepAlive: true});
      this.#tcp.on("error", () => undefined).unref();
    }
    const credentials = {tls: tls && {...tls, socket: this.#tcp}, token};
    this.#redis = newRedisClient(address, credentials, lookup, this.#aborter.signal);
    this.#redis.on("error", () => {
      this.retire(); // The calls that are under way get the error from their own promises.
    });
    this.#redis.unref(); // The timer keeps the program running while a call waits. An idle connection does not.
  }

  get isSound(): boolean {
    return !this.#retired && this.#redis.isReady;
  }

  /** The IP address that it has connected to. */
  get ip(): string | undefined {
    return this.#tcp?.remoteAddress;
  }

  /** Connects, and presents the token. */
  async open(limits: Limits): Promise<void> {
    // A socket that turns to its host's next address gets a new handle, and TLS would go on to use the closed one.
    if (this.#tcp?.connecting) await this.#one(once(this.#tcp, "connect"), limits);
    const [connected, socket] = withSocket(() => this.#redis.connect());
    this.#tcp ??= socket;
    await this.#one(connected, limits);
  }

  /** Returns the reply to one command, and rejects if that is an error. */
  ask(words: readonly Name[], limits: Limits): Promise<unknown> {
    return this.#one(this.#redis.sendCommand(words), limits);
  }

  /** Sends a command whose reply nobody awaits. The commands that are sent right behind it bound the wait. */
  sendAhead(words: readonly Name[]): Promise<unknown> {
    return this.#redis.sendCommand(words);
  }

  /** Sends commands in one pipeline, of which there must be some. */
  send(commands: (readonly Name[])[], limits: Limits, done: OnReplies): void {
    this.#collect(commands.map(words => this.#redis.sendCommand(words)), limits, done);
  }

  /** Closes the connection once no call is using it. Whatever has not been sent by then is dropped. */
  retire(): void {
    this.#retired = true;
    if (this.#first) return;
    clearTimeout(this.#timer);
    // After an ordinary close the kernel goes on sending for minutes. A write that a retry has applied through another
    // node could then arrive after its id has been forgotten, and be applied again.
    if (this.#abandoned && this.#redis.isReady && this.#tcp?.writable) this.#tcp.resetAndDestroy();
    if (this.#redis.isOpen) this.#redis.destroy();
    this.#aborter.abort();
    this.#tcp?.destroy();
  }

  #one(expected: Promise<unknown>, limits: Limits): Promise<unknown> {
    return new Promise((resolve, reject) => {
      this.#collect([expected], limits, ([reply], failure) => {
        if (failure) reject(failure);
        else if (reply instanceof ErrorReply) reject(reply);
        else resolve(reply);
      });
    });
  }

  #collect(expected: Promise<unknown>[], limits: Limits, done: OnReplies): void {
    const waiter: Waiter = {begunAt: performance.now(), limits, replies: [], done, ended: false, next: undefined};
    if (this.#first && this.#last) {
      this.#last.next = waiter;
    } else {
      this.#first = waiter;
      this.#timer?.ref();
    }
    this.#last = waiter;
    this.#wakeFor(waiter, waiter.begunAt);
    const take = (reply: unknown) => {
      this.#listen();
      if (waiter.replies.push(reply) === expected.length) this.#end(waiter, undefined);
    };
    const fail = (error: Error) => {
      if (error instanceof ErrorReply) take(error);
      else this.#end(waiter, error);
    };
    // Replies come in order, and their promises settle in that order.
    for (const promise of expected) promise.then(take, fail);
  }

  #end(waiter: Waiter, failure: Error | undefined): void {
    if (waiter.ended) return;
    waiter.ended = true;
    for (let gone = this.#first; gone?.ended; gone = this.#first) {
      this.#first = gone.next;
      gone.next = undefined; // Garbage in the old generation would otherwise keep all later waiters alive.
    }
    if (!this.#first) this.#timer?.unref();
    if (failure || this.#retired) this.retire();
    waiter.done(failure ? [...waiter.replies] : waiter.replies, failure); // After a failure, late replies may come.
  }

  #dueAt({begunAt, limits}: Waiter): number {
    return Math.min(Math.max(begunAt, this.#heardAt) + limits.patienceMs, limits.deadline);
  }

  /** Notes whether more bytes have come. The library tells only of whole replies, but a part of one is no silence. */
  #listen(): void {
    const bytes = this.#tcp?.bytesRead ?? 0;
    if (bytes === this.#heardBytes) return;
    this.#heardBytes = bytes;
    this.#heardAt = performance.now();
  }

  #wakeFor(waiter: Waiter, now: number): void {
    const time = Math.min(this.#dueAt(waiter), now + waiter.limits.patienceMs / LOOKS_PER_PATIENCE);
    if (time >= this.#timerAt) return;
    clearTimeout(this.#timer);
    this.#timerAt = time;
    this.#timer = setTimeout(() => {
      this.#endOverdue();
    }, Math.min(Math.max(time - performance.now(), 1), LONGEST_TIMER_MS));
  }

  #endOverdue(): void {
    this.#listen();
    const now = performance.now();
    this.#timerAt = Infinity;
    const overdue = [];
    for (let waiter = this.#first; waiter; waiter = waiter.next) {
      if (this.#dueAt(waiter) <= now) overdue.push(waiter);
      else this.#wakeFor(waiter, now);
    }
    const failure = new Error("no reply in time");
    this.#abandoned ||= overdue.some(waiter => !waiter.ended);
    for (const waiter of overdue) this.#end(waiter, failure);
  }
}

/** A connection to one node, which many calls share. It never reconnects, and never sends anything twice. */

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

/** The replies that came, in order, and why there are no more if some are missing. An error is an `ErrorReply`. */
export interface Exchange {
  replies: unknown[];
  failure?: Error;
}

// Node takes a longer timer for one of a millisecond.
const LONGEST_TIMER_MS = 2 ** 31 - 1;

function newRedisClient({host, port}: Address, {tls, token}: Credentials, signal: AbortSignal) {
  const socket = {host, port, signal, reconnectStrategy: false as const, connectTimeout: LONGEST_TIMER_MS};
  return createClient({
    socket: tls ? {...tls, ...socket, tls: true} : socket,
    password: token,
    RESP: 2,
    disableOfflineQueue: true,
    disableClientInfo: true,
    // Numbers are read as text, since the library would round those beyond 2^53.
    commandOptions: {timeout: 0, typeMapping: {[RESP_TYPES.NUMBER]: String, [RESP_TYPES.BLOB_STRING]: Buffer}},
  });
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
  #users = 0;
  #retired = false;
  #heardAt = 0; // When the latest reply came, for any call.

  constructor(address: Address, credentials: Credentials) {
    this.#redis = newRedisClient(address, credentials, this.#aborter.signal);
    this.#redis.on("error", () => {
      this.retire(); // The calls that are under way get the error from their own promises.
    });
    this.#redis.unref(); // A call's timer keeps the program running, so an idle connection need not.
  }

  get isSound(): boolean {
    return !this.#retired && this.#redis.isReady;
  }

  /** Connects, and presents the token. */
  async open(limits: Limits): Promise<void> {
    const {replies, failure} = await this.#collect([this.#redis.connect()], limits);
    if (failure) throw failure;
    if (replies[0] instanceof ErrorReply) throw replies[0];
  }

  /** Sends commands in one pipeline. It never rejects. */
  exchange(commands: (readonly Name[])[], limits: Limits): Promise<Exchange> {
    return this.#collect(commands.map(words => this.#redis.sendCommand(words)), limits);
  }

  #collect(expected: Promise<unknown>[], {patienceMs, deadline}: Limits): Promise<Exchange> {
    return new Promise(resolve => {
      const replies: unknown[] = [];
      let ended = false;
      const begunAt = performance.now();
      const end = (failure?: Error) => {
        if (ended) return;
        ended = true;
        clearTimeout(timer);
        this.#users--;
        if (failure) this.#retired = true;
        if (this.#retired) this.retire();
        resolve(failure ? {replies, failure} : {replies});
      };
      const take = (reply: unknown) => {
        if (ended) return;
        this.#heardAt = performance.now();
        if (replies.push(reply) === expected.length) end();
      };
      const fail = (error: Error) => {
        if (error instanceof ErrorReply) take(error);
        else end(error);
      };
      const msLeft = () => Math.min(Math.max(begunAt, this.#heardAt) + patienceMs, deadline) - performance.now();
      const check = () => {
        if (msLeft() > 0) timer = setTimeout(check, Math.min(Math.ceil(msLeft()), LONGEST_TIMER_MS));
        else end(new Error("no reply in time"));
      };
      // Node keeps timers of one length in one list, which makes them cheap.
      let timer = setTimeout(check, Math.min(Math.ceil(Math.min(patienceMs, deadline - begunAt)), LONGEST_TIMER_MS));
      this.#users++;
      // Replies come in order, and their promises settle in that order.
      for (const promise of expected) promise.then(take, fail);
    });
  }

  /** Closes the connection once no call is using it. Whatever has not been sent by then is dropped. */
  retire(): void {
    this.#retired = true;
    if (this.#users > 0) return;
    if (this.#redis.isOpen) this.#redis.destroy();
    this.#aborter.abort();
  }
}

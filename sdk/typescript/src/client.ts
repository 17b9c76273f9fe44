/** The client. */

import type {ConnectionOptions} from "node:tls";
import {waves} from "./batches.js";
import {Call} from "./calls.js";
import * as commands from "./commands.js";
import {InvalidError, LarchError, NotAppliedError, OutcomeUnknownError} from "./errors.js";
import {Nodes} from "./nodes.js";
import type {FeedPage, Integer} from "./results.js";
import {Sender} from "./sender.js";
import {type Command, known} from "./wire.js";

const DEFAULT_TIMEOUT_MS = 10_000;
// The feed's iterator yields at least this often, so that a reader can save its cursor or stop.
const FEED_WAIT_MS = 2000;

export interface RunOptions {
  /** For how long a command or a batch is tried. The client's default is ten seconds. */
  timeoutMs?: number;
}

export interface BatchOptions extends RunOptions {
  /** Set this to false if the order of the commands on one key does not matter. */
  ordered?: boolean;
}

export interface ClientOptions extends RunOptions {
  /** For a cluster with certificates: `{ca: readFileSync("ca.crt")}`. */
  tls?: ConnectionOptions;
  /** An access token, which needs `tls`. */
  token?: string;
  /** The id that `larch status` shows. Nodes of other clusters are then passed over. */
  clusterId?: string;
}

/** For each command of a batch, its result or its error. */
export type BatchResults<C extends readonly Command<unknown>[]> = {
  -readonly [I in keyof C]: (C[I] extends Command<infer T> ? T : never) | LarchError;
};

function checkedTimeout(timeoutMs: number): number {
  if (Number.isFinite(timeoutMs) && timeoutMs > 0) return timeoutMs;
  throw new InvalidError(`timeoutMs must be a positive number, not ${timeoutMs}`);
}

/** A client for a whole program. Calls that overlap may take effect in any order. */
export class Client {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;

  /**
   * Makes a client, which connects when it is first used.
   * @param addresses The HOST:PORT of some nodes' Redis ports, in an array or with commas between.
   */
  constructor(addresses: string | readonly string[], options: ClientOptions = {}) {
    const {timeoutMs, tls, token, clusterId} = known(options, "timeoutMs", "tls", "token", "clusterId");
    this.#timeoutMs = checkedTimeout(timeoutMs ?? DEFAULT_TIMEOUT_MS);
    // A token that was read from a file may have its line's end.
    this.#nodes = new Nodes(addresses, {tls, token: token?.trim()}, clusterId);
  }

  readonly stockGet = this.#method(commands.stockGet);
  readonly stockMget = this.#method(commands.stockMget);
  readonly stockAdd = this.#method(commands.stockAdd);
  readonly stockSet = this.#method(commands.stockSet);
  readonly stockDel = this.#method(commands.stockDel);
  readonly stockReserve = this.#method(commands.stockReserve);
  readonly stockExtend = this.#method(commands.stockExtend);
  readonly stockCommit = this.#method(commands.stockCommit);
  readonly stockRelease = this.#method(commands.stockRelease);
  readonly stockHolds = this.#method(commands.stockHolds);
  readonly stockStatus = this.#method(commands.stockStatus);
  readonly stockHistory = this.#method(commands.stockHistory);
  readonly stockAdjust = this.#method(commands.stockAdjust);
  readonly cartReserve = this.#method(commands.cartReserve);
  readonly cartSource = this.#method(commands.cartSource);
  readonly cartExtend = this.#method(commands.cartExtend);
  readonly cartCommit = this.#method(commands.cartCommit);
  readonly cartSell = this.#method(commands.cartSell);
  readonly cartRelease = this.#method(commands.cartRelease);
  readonly cartGet = this.#method(commands.cartGet);
  readonly cartList = this.#method(commands.cartList);
  readonly feedStart = this.#method(commands.feedStart);
  readonly feedRead = this.#method(commands.feedRead);
  readonly scan = this.#method(commands.scan);

  /** Makes a function of `commands` a method that runs the command. */
  #method<A extends unknown[], T>(make: (...args: A) => Command<T>): (...args: A) => Promise<T> {
    return (...args) => this.#run(() => make(...args), undefined);
  }

  /** Runs a command, and resolves to its result or rejects with a `LarchError`. */
  run<T>(command: Command<T>, options?: RunOptions): Promise<T> {
    return this.#run(() => command, options);
  }

  /** Makes the command within the promise, so that bad arguments reject it. */
  #run<T>(make: () => Command<T>, options: RunOptions | undefined): Promise<T> {
    return new Promise((resolve, reject) => {
      const timeoutMs = checkedTimeout((options && known(options, "timeoutMs").timeoutMs) ?? this.#timeoutMs);
      const call = new Call(make());
      new Sender(this.#nodes, timeoutMs, call.command.waitMs).settleOne(call, () => {
        if (call.outcome instanceof LarchError) reject(call.outcome);
        else resolve(call.outcome as T);
      }, reject);
    });
  }

  /**
   * Runs commands together, and resolves to the result or the error of each. A batch is not atomic.
   *
   * Commands that name the same key or cart take effect in the order given, which costs a round trip for each write on
   * that key. Pass `ordered: false` if their order does not matter.
   */
  async batch<const C extends readonly Command<unknown>[]>(
    batch: C, options: BatchOptions = {},
  ): Promise<BatchResults<C>> {
    const {timeoutMs = this.#timeoutMs, ordered = true} = known(options, "timeoutMs", "ordered");
    const given: unknown = batch;
    if (!Array.isArray(given)) throw new InvalidError("a batch takes an array of commands");
    const calls = batch.map(command => new Call(command));
    if (calls.length === 0) return [] as BatchResults<C>;
    const waitMs = batch.reduce((sum, command) => sum + command.waitMs, 0);
    const sender = new Sender(this.#nodes, checkedTimeout(timeoutMs), waitMs);
    let skipped: LarchError | undefined;
    for (const wave of ordered ? waves(calls) : [calls]) {
      if (skipped) {
        for (const call of wave) call.giveUp(skipped);
        continue;
      }
      await sender.settle(wave);
      if (wave.some(({outcome}) => outcome instanceof NotAppliedError || outcome instanceof OutcomeUnknownError)) {
        skipped = new NotAppliedError("not sent, since an earlier command of its batch got no definite answer");
      }
    }
    return calls.map(call => call.outcome) as BatchResults<C>;
  }

  /** Yields the pages after a cursor, without end. Save each page's cursor, even if it has no events. */
  async *feed(cursor: string, options: {limit?: number; crosses?: Integer} = {}): AsyncGenerator<FeedPage, never> {
    for (;;) {
      const page = await this.feedRead(cursor, {...options, waitMs: FEED_WAIT_MS});
      cursor = page.cursor;
      yield page;
    }
  }

  /** Closes the connections. A call that is under way finishes its attempt, and makes no other. */
  close(): void {
    this.#nodes.close();
  }
}

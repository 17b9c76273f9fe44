/** Sends commands until each has an outcome: through which node, how often, and for how long. */

import {setTimeout as sleep} from "node:timers/promises";
import {type Call, TOO_OLD} from "./calls.js";
import type {Address, Limits, OnReplies} from "./connection.js";
import {ClosedError, LarchError, NotAppliedError} from "./errors.js";
import type {Link} from "./links.js";
import {describeFailure, MAX_PATIENCE_MS, type Nodes} from "./nodes.js";
import {MAX_WORDS} from "./wire.js";

const FIRST_PAUSE_MS = 10;
const LONGEST_PAUSE_MS = 500;
// A retry needs a quarter longer than the refusal before it took, and some spare time: this, or a fifth of the timeout.
const MAX_SPARE_MS = 500;

/** Bounds what is sent at once, so that an outage leaves the rest of a long batch certainly not applied. */
function pipelines(calls: Call[]): Call[][] {
  const result: Call[][] = [];
  let first = 0, words = 0;
  calls.forEach((call, i) => {
    words += call.command.words.length;
    if (words <= MAX_WORDS) return;
    result.push(calls.slice(first, i));
    first = i;
    words = call.command.words.length;
  });
  return first === 0 ? [calls] : [...result, calls.slice(first)];
}

/** Ends the calls that were in doubt before a time, because a repeat of a forgotten id would apply again. */
function withinWindow(calls: Call[], oldest: number): Call[] {
  for (const call of calls) {
    if ((call.doubtedSince ?? Infinity) >= oldest) continue;
    call.giveUp(new NotAppliedError("half of the id window has passed, so it is not safe to repeat; read the count"));
  }
  return calls.filter(call => !call.ended);
}

/** Returns the date of the oldest copy that is in doubt, if any is. */
function firstDate(calls: Call[], link: Link): number | undefined {
  const dates = calls.flatMap(call => (
    call.doubtedSince === undefined ? [] : [call.firstDate ?? link.tickAt(call.doubtedSince)]
  ));
  return dates.length === 0 ? undefined : dates.reduce((a, b) => Math.min(a, b));
}

/** The attempts of one command or batch, which share a deadline. */
export class Sender {
  readonly #nodes: Nodes;
  readonly #limits: Limits;
  readonly #waitMs: number;
  readonly #spareMs: number;
  /** The node of the next attempt, if not the one that the client prefers. */
  #address: Address | undefined;
  /** How long the latest TRYAGAIN or UNKNOWN took to come. */
  #refusalTookMs = 0;

  constructor(nodes: Nodes, timeoutMs: number, waitMs: number) {
    this.#nodes = nodes;
    this.#waitMs = waitMs;
    this.#spareMs = Math.min(MAX_SPARE_MS, timeoutMs / 5);
    // Even a short timeout leaves time for a second node, if there is one.
    const patienceMs = Math.min(MAX_PATIENCE_MS, nodes.addresses.length > 1 ? timeoutMs / 2 : timeoutMs);
    this.#limits = {patienceMs, deadline: performance.now() + timeoutMs + waitMs};
  }

  /** Ends every one of some calls, which may take effect in any order. */
  async settle(calls: Call[]): Promise<void> {
    const problem = await this.#attempt(calls);
    if (problem) await this.#retry(calls, problem);
  }

  /**
   * Is `settle` for one call. If the preferred node's connection is open, the first attempt makes no promise, since
   * the layers of promises would cost a third of a call's time.
   */
  settleOne(call: Call, done: () => void, crashed: (bug: unknown) => void): void {
    const address = this.#nodes.preferred;
    const link = this.#waitMs ? undefined : this.#nodes.shared(address);
    if (!link || (call.command.writes && link.hasOldTick())) {
      this.settle([call]).then(done, crashed);
      return;
    }
    const sentAt = performance.now();
    const date = call.command.writes ? link.dateWrites(sentAt) : undefined;
    this.#nodes.considerGoingHome();
    link.connection.send([call.command.words], this.#limits, (replies, failure) => {
      try {
        const refusal = this.#takeReplies(link, [call], replies, sentAt, date);
        if (call.ended) {
          done();
          return;
        }
        this.#address = address;
        this.#retry([call], this.#describe(address, failure ?? refusal)).then(done, crashed);
      } catch (bug) {
        crashed(bug);
      }
    });
  }

  async #retry(calls: Call[], firstProblem: LarchError): Promise<void> {
    let problem: LarchError | undefined = firstProblem;
    const nodes = this.#nodes;
    const unusable = new Set<Address>(); // These nodes have refused the token, or are of another cluster.
    for (let pauseMs = FIRST_PAUSE_MS; !(problem instanceof ClosedError); pauseMs *= 2) {
      calls = calls.filter(call => !call.ended);
      if (calls[0]) nodes.noteUnserved(this.#address, [...calls[0].command.keys, ...calls[0].command.lineKeys]);
      if (!(problem instanceof NotAppliedError)) {
        // Without an address, it is the survey that has failed, which speaks for all of them.
        for (const address of this.#address ? [this.#address] : nodes.addresses) unusable.add(address);
        if (unusable.size === nodes.addresses.length) break;
        problem = new NotAppliedError(problem.message);
      }
      this.#address &&= nodes.after(this.#address);
      const delayMs = Math.min(pauseMs, LONGEST_PAUSE_MS) * (1 - Math.random() / 2);
      if (!this.#hasTimeAfter(delayMs, calls)) {
        nodes.preferred = this.#address ?? nodes.preferred;
        break;
      }
      await sleep(delayMs);
      const next = await this.#attempt(calls);
      if (!next) return;
      // A survey that the deadline has cut short says less than the one before it.
      const isLate = !this.#hasTimeAfter(FIRST_PAUSE_MS, calls);
      if (nodes.surveyed || !isLate || !(next instanceof NotAppliedError)) problem = next;
    }
    for (const call of calls) if (!call.ended) call.giveUp(problem);
  }

  /** Reports whether to retry. An attempt that the deadline cut short would turn "not applied" into "unknown". */
  #hasTimeAfter(delayMs: number, calls: Call[]): boolean {
    const isCertain = calls.some(call => call.command.writes && call.doubtedSince === undefined);
    const neededMs = isCertain && this.#refusalTookMs ? 1.25 * this.#refusalTookMs + this.#spareMs : 0;
    return performance.now() + delayMs + neededMs < this.#limits.deadline;
  }

  /** Sends the calls through one node, and returns the reason if any of them has not ended. */
  async #attempt(calls: Call[]): Promise<LarchError | undefined> {
    const nodes = this.#nodes;
    if (nodes.closed) return new ClosedError("the client is closed");
    if (!nodes.surveyed) {
      const problem = await nodes.survey(this.#limits).catch((error: unknown) => error);
      if (problem instanceof LarchError) return problem;
    }
    const isRetry = this.#address !== undefined;
    const address = (this.#address ??= nodes.preferred);
    nodes.considerGoingHome();
    let own: Link | undefined;
    try {
      if (this.#waitMs) own = await nodes.borrow(address, this.#limits);
      const link = own ?? nodes.shared(address) ?? (await nodes.openShared(address, this.#limits));
      const refusal = await this.#sendAll(link, calls);
      if (refusal) return this.#describe(address, refusal);
      if (isRetry) nodes.preferred = address;
      return undefined;
    } catch (failure) {
      return this.#describe(address, failure);
    } finally {
      if (own) nodes.giveBack(own);
    }
  }

  /** Sends each call at most once, and returns why some have not ended, if so. */
  async #sendAll(link: Link, calls: Call[]): Promise<string | undefined> {
    const {connection} = link;
    let idWindowMs = 0;
    if (calls.some(call => call.doubtedSince !== undefined)) {
      // The window is asked for afresh, since an operator can shorten it at any time.
      ({idWindowMs} = await this.#nodes.greet(link, this.#limits));
      if (!idWindowMs) {
        link.noteRefusal(performance.now());
        return "the node has yet to hear of the id window";
      }
    } else if (link.hasOldTick() && calls.some(call => call.command.writes)) {
      await this.#nodes.greet(link, this.#limits); // A repeat cannot mend an old date.
    }
    const limits = {patienceMs: this.#limits.patienceMs + this.#waitMs, deadline: this.#limits.deadline};
    let refusal: string | undefined;
    for (let pipeline of pipelines(calls)) {
      const sentAt = performance.now();
      if (sentAt >= limits.deadline) return refusal ?? "the timeout passed before it could be sent";
      if (!connection.isSound) return refusal ?? "the connection was lost before it could be sent";
      if (idWindowMs) pipeline = withinWindow(pipeline, sentAt - idWindowMs / 2);
      if (pipeline.length === 0) continue;
      const writes = pipeline.some(call => call.command.writes);
      const date = writes ? link.dateWrites(sentAt, idWindowMs ? firstDate(pipeline, link) : undefined) : undefined;
      const [replies, failure] = await new Promise<Parameters<OnReplies>>(resolve => {
        connection.send(pipeline.map(call => call.command.words), limits, (...outcome) => { resolve(outcome); });
      });
      refusal = this.#takeReplies(link, pipeline, replies, sentAt, date) ?? refusal;
      if (failure) throw failure;
    }
    return refusal;
  }

  /** Gives each call its reply, and doubts those that have none. Returns a reply that asks for another attempt. */
  #takeReplies(
    link: Link, calls: Call[], replies: unknown[], sentAt: number, date: number | undefined,
  ): string | undefined {
    let refusal: string | undefined;
    calls.forEach((call, i) => {
      if (i >= replies.length) {
        call.doubt(sentAt, date);
        return;
      }
      call.takeReply(replies[i], sentAt, date);
      if (!call.ended) refusal = (replies[i] as Error).message.replaceAll("\t", " ");
    });
    if (refusal) this.#refusalTookMs = performance.now() - sentAt;
    if (refusal?.startsWith(TOO_OLD)) link.forgetIdWindow();
    if (refusal && !calls.some(call => call.ended)) link.noteRefusal(sentAt);
    else link.noteService();
    return refusal;
  }

  /** Describes a node's refusal, which is text, or its failure, which also turns later calls away from it. */
  #describe(address: Address, problem: unknown): LarchError {
    if (typeof problem === "string") return new NotAppliedError(`${address.text}: ${problem}`);
    // A timeout that merely ran out is no fault of the node's.
    if (performance.now() < this.#limits.deadline) this.#nodes.noteFailure(address);
    return describeFailure(address, problem);
  }
}

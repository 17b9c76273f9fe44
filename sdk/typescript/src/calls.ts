/** One command through all its attempts, and what can truly be said of it at the end. */

import {ErrorReply} from "@redis/client";
import * as errors from "./errors.js";
import {Command, errorClass, type ErrorClass, shortages} from "./wire.js";

// The cluster records nothing of these, so they say nothing of another copy of the command, which may apply even later.
const OF_ONE_ATTEMPT: ErrorClass[] = [
  errors.InvalidError, errors.UnauthenticatedError, errors.ForbiddenError, errors.NoHoldError, errors.StaleError,
];
// These bring no id of their own, under which a WRONGTYPE could be recorded.
const ON_A_HOLD: unknown[] = ["STOCK.COMMIT", "STOCK.RELEASE", "STOCK.EXTEND"];
// A node begins so when it refuses a write for its date.
export const TOO_OLD = "TRYAGAIN sent too long ago";

/** A command, and what has become of it. */
export class Call {
  /**
   * When the first copy of a write was sent that may have been applied without our learning of it.
   * Nothing clears it: from then on, only a result or a recorded refusal is a definite outcome.
   */
  doubtedSince: number | undefined;
  /** That copy's date, if it had one; see `Link`. */
  firstDate: number | undefined;
  ended = false;
  /** Once the call has ended, its result or its LarchError. */
  outcome: unknown;

  constructor(readonly command: Command<unknown>) {
    if (!(command instanceof Command)) throw new errors.InvalidError("make each command with a function of `commands`");
  }

  /** Ends the call with a reply, unless the reply asks for another attempt. */
  takeReply(reply: unknown, sentAt: number, date: number | undefined): void {
    if (!(reply instanceof ErrorReply)) {
      this.#end(this.command.parse(reply as never));
      return;
    }
    const reason = reply.message.replaceAll("\t", " ");
    const kind = errorClass(reason);
    const isWrongTypeOnAHold = kind === errors.WrongTypeError && ON_A_HOLD.includes(this.command.words[0]);
    if (kind === errors.OutcomeUnknownError) {
      this.doubt(sentAt, date);
    } else if (!kind) {
      this.doubt(sentAt, date); // A code from a later release promises us nothing.
      this.giveUp(new errors.InvalidError(reason));
    } else if (OF_ONE_ATTEMPT.includes(kind) || isWrongTypeOnAHold) {
      this.giveUp(new kind(reason));
    } else if (this.doubtedSince !== undefined && reason.startsWith(TOO_OLD)) {
      this.giveUp(new errors.NotAppliedError("its id may be forgotten, so it is not safe to repeat; read the count"));
    } else if (kind === errors.InsufficientError) {
      this.#end(new errors.InsufficientError(`${String(this.command)}: ${reason}`, shortages(this.command, reason)));
    } else if (kind !== errors.NotAppliedError) {
      this.#end(new kind(`${String(this.command)}: ${reason}`));
    }
  }

  /** Notes that the copy which was sent at that time may have been applied. */
  doubt(sentAt: number, date: number | undefined): void {
    if (!this.command.writes || this.doubtedSince !== undefined) return;
    this.doubtedSince = sentAt;
    this.firstDate = date;
  }

  /** Ends the call with what stopped its last attempt, unless an earlier attempt may have been applied. */
  giveUp(last: errors.LarchError): void {
    const command = String(this.command);
    const error = this.doubtedSince === undefined
      ? new (last.constructor as ErrorClass)(`${command}: ${last.message}`)
      : new errors.OutcomeUnknownError(`${command} may have been applied; the last problem: ${last.message}`);
    error.cause = last;
    this.#end(error);
  }

  #end(outcome: unknown): void {
    this.ended = true;
    this.outcome = outcome;
  }
}

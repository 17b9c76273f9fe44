/** How commands fail. Each error speaks for all the attempts of its call, and not only for the last. */

import type {Name} from "./results.js";

/** The base of all errors. */
export abstract class LarchError extends Error {
  /** The word that the Redis port has for the error, if it has one. */
  abstract readonly code: string;
  readonly mayHaveApplied: boolean = false;
  override name = this.constructor.name;
}

/** No node served the command in time. It was not applied, and never will be. */
export class NotAppliedError extends LarchError {
  readonly code = "TRYAGAIN";
}

/** The write may have been applied, or may yet be. To find out, repeat it with the same id within the id window. */
export class OutcomeUnknownError extends LarchError {
  readonly code = "UNKNOWN";
  override readonly mayHaveApplied = true;
}

/** The write was held up for longer than the id window. It may have been applied, and must not be repeated. */
export class StaleError extends LarchError {
  readonly code = "STALE";
  override readonly mayHaveApplied = true;
}

/** An argument is wrong, or a count would overflow. */
export class InvalidError extends LarchError {
  readonly code = "ERR";
}

/** The cluster wants a token, or another one. */
export class UnauthenticatedError extends LarchError {
  readonly code = "NOAUTH";
}

/** The token does not allow the command. */
export class ForbiddenError extends LarchError {
  readonly code = "NOPERM";
}

/** The addresses belong to different clusters, or none belongs to the cluster that the client keeps to. */
export class OtherClusterError extends LarchError {
  readonly code = "OTHERCLUSTER";
}

/** The client was closed before the command was applied. */
export class ClosedError extends LarchError {
  readonly code = "CLOSED";
}

/** The cluster's definite answer is no. */
export abstract class RefusedError extends LarchError {}

/** How many units a command could have had of a key. */
export interface Shortage {
  key: Name;
  available: bigint;
}

/** Too few units are available. `shortages` has at least one of the keys that are short. */
export class InsufficientError extends RefusedError {
  readonly code = "INSUFFICIENT";

  constructor(message: string, readonly shortages: Shortage[] = []) {
    super(message);
  }
}

/** The count is not the one expected, or the cart has another version or holds too few. */
export class MismatchError extends RefusedError {
  readonly code = "MISMATCH";
}

/** The id, hold or version was used before with other arguments. */
export class ConflictError extends RefusedError {
  readonly code = "CONFLICT";
}

/** The hold or cart has run out. */
export class ExpiredError extends RefusedError {
  readonly code = "EXPIRED";
}

/** The hold or cart was released. */
export class ReleasedError extends RefusedError {
  readonly code = "RELEASED";
}

/** The hold or cart was already sold. */
export class CommittedError extends RefusedError {
  readonly code = "COMMITTED";
}

/** There is no such hold or cart. It may have been sold and forgotten, longer ago than the id window. */
export class NoHoldError extends RefusedError {
  readonly code = "NOHOLD";
}

/** The key holds a plain value. */
export class WrongTypeError extends RefusedError {
  readonly code = "WRONGTYPE";
}

/** Events after the cursor are gone. Start a new feed, and then read the counts afresh. */
export class TrimmedError extends RefusedError {
  readonly code = "TRIMMED";
}

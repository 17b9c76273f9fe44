/** Turns arguments into the words of a command, and replies into values and errors. */

import {isUtf8} from "node:buffer";
import * as errors from "./errors.js";
import type {Integer, Lines, Name} from "./results.js";

// A node hangs up on a command beyond these bounds, which would look like a failure of that node.
export const MAX_WORDS = 16_384;
const MAX_BYTES = 4 << 20;

interface Traits {
  writes?: boolean;
  keys?: readonly Name[];
  lineKeys?: readonly Name[];
  waitMs?: number;
}

/** A command that has not been sent, for a client's `run` or `batch`. The functions of `commands` make them. */
export class Command<T> {
  readonly writes: boolean;
  /** The keys and cart names by which a batch orders the command. */
  readonly keys: readonly Name[];
  /** A refusal names these by number. */
  readonly lineKeys: readonly Name[];
  /** How long a sound node may put off its reply. */
  readonly waitMs: number;

  /** In the reply that `parse` gets, bulk strings are Buffers, and numbers are strings of digits. */
  constructor(
    readonly words: readonly Name[],
    readonly parse: (reply: never) => T,
    {writes = false, keys = words.slice(1, 2), lineKeys = [], waitMs = 0}: Traits = {},
  ) {
    if (isTooLarge(words)) {
      throw new errors.InvalidError(`a command can have at most ${MAX_WORDS} words and ${MAX_BYTES} bytes`);
    }
    this.writes = writes;
    this.keys = keys;
    this.lineKeys = lineKeys;
    this.waitMs = waitMs;
  }

  toString(): string {
    return `${String(this.words[0])} ${JSON.stringify(String(this.words[1] ?? "").slice(0, 100))}`;
  }
}

function isTooLarge(words: readonly Name[]): boolean {
  const length = words.reduce((sum, word) => sum + word.length, 0);
  // A unit of a string takes at most three bytes, so most commands need no exact count.
  const mayBeTooLong = 3 * length > MAX_BYTES;
  return words.length > MAX_WORDS || (mayBeTooLong && words.reduce((n, w) => n + Buffer.byteLength(w), 0) > MAX_BYTES);
}

/** Checks a key, an id or a name. Lone surrogates are refused, since different ones would be sent as the same bytes. */
export function name(value: Name): Name {
  if (typeof value === "string" && value.isWellFormed()) return value;
  if (value instanceof Uint8Array) return Buffer.from(value); // A retry must send the same bytes, so they are copied.
  throw new errors.InvalidError(`a key, id or name must be a well-formed string or a Buffer, not ${describe(value)}`);
}

/** Encodes a number. */
export function integer(value: Integer): string {
  if (typeof value === "bigint" || Number.isSafeInteger(value)) return String(value);
  throw new errors.InvalidError(`a number must be a safe integer or a bigint, not ${describe(value)}`);
}

function describe(value: unknown): string {
  return `the ${typeof value} ${JSON.stringify(String(value).slice(0, 100))}`;
}

/** Encodes an optional number behind its word. */
export function option(word: string, value: Integer | undefined): string[] {
  return value === undefined ? [] : [word, integer(value)];
}

/** Encodes an optional word. */
export function flag(word: string, value: boolean | undefined): string[] {
  if (value === undefined || typeof value === "boolean") return value ? [word] : [];
  throw new errors.InvalidError(`${word.toLowerCase()} must be true or false, not ${describe(value)}`);
}

/** Returns options that are an object with only known fields. A misspelt guard or flag must not go unnoticed. */
export function known<T extends object>(options: T, ...fields: (keyof T)[]): T {
  const given: unknown = options;
  if (typeof given !== "object" || given === null || Symbol.iterator in given || "then" in given) {
    throw new errors.InvalidError(`the options must be an object, with any of ${fields.join(", ")}`);
  }
  for (const field in options) {
    if (!fields.includes(field)) throw new errors.InvalidError(`${describe(field)} is not among ${fields.join(", ")}`);
  }
  return options;
}

/** Lists a plain object's fields. Any other, such as a Promise that was not awaited, could pass for no lines. */
function entries(lines: Readonly<Record<string, Integer>>): [string, Integer][] {
  const prototype: unknown = Object.getPrototypeOf(lines);
  // The prototype is not compared with Object's, since each realm has its own.
  if (prototype !== null && Object.getPrototypeOf(prototype) !== null) throw new TypeError("not a plain object");
  return Object.entries(lines);
}

/** Encodes lines as a key, a quantity, a key, and so on. */
export function pairs(lines: Lines): Name[] {
  const words: Name[] = [];
  try {
    for (const line of Symbol.iterator in lines ? lines : entries(lines)) {
      const [key, quantity] = "key" in line ? [line.key, line.quantity] : line;
      words.push(name(key), integer(quantity));
    }
  } catch (cause) {
    if (cause instanceof errors.LarchError) throw cause;
    throw new errors.InvalidError("lines must be a plain object, a Map, or pairs of a key and a quantity", {cause});
  }
  return words;
}

/** Decodes a name, such that it stands for the same bytes when it is passed back. */
export function text(raw: Name): Name {
  return typeof raw !== "string" && isUtf8(raw) ? raw.toString() : raw;
}

export type ErrorClass = new (message: string) => errors.LarchError;

const errorsByCode = new Map(
  Object.values(errors).map(kind => [new (kind as ErrorClass)("").code, kind as ErrorClass] as const),
);

/** Returns the class of an error reply, which begins with its code and then a space or a tab. */
export function errorClass(reply: string): ErrorClass | undefined {
  return errorsByCode.get(reply.split(/\s/, 1)[0] ?? "");
}

/** Reads "INSUFFICIENT 3 available", or "INSUFFICIENT line 2 has 0, line 5 has 1". */
export function shortages(command: Command<unknown>, reply: string): errors.Shortage[] {
  const shortage = (key: Name = "", available = "") => ({key: text(key), available: BigInt(available)});
  const single = /^INSUFFICIENT\s(\d+) available/.exec(reply);
  if (single) return [shortage(command.keys[0], single[1])];
  const lines = reply.matchAll(/line (\d+) has (\d+)/g);
  return Array.from(lines, ([, line, available]) => shortage(command.lineKeys[Number(line) - 1], available));
}

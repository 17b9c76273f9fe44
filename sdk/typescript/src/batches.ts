/**
 * Divides a batch into waves, so that retries cannot change the order of the commands on one key.
 *
 * A node keeps that order within one pipeline. But it may refuse one command with TRYAGAIN and apply the next, and a
 * retry of the first would then come too late. So a command is not sent until those that it must follow have their
 * answers.
 */

import type {Call} from "./calls.js";
import type {Name} from "./results.js";
import {text} from "./wire.js";

/** Gives equal bytes one string. Bytes that are not UTF-8 get a lone surrogate, which no key of text has. */
function identity(key: Name): string {
  const decoded = text(key);
  return typeof decoded === "string" ? decoded : `\ud800${decoded.toString("latin1")}`;
}

/** Puts each call in the first wave that follows every earlier call on its keys. Reads need not follow reads. */
export function waves(calls: Call[]): Call[][] {
  if (!calls.some(call => call.command.writes)) return [calls];
  const result: Call[][] = [];
  const afterWrites = new Map<string, number>(); // For each key, the first wave that follows all its writes so far.
  const afterAll = new Map<string, number>(); // Likewise, for its reads and writes.
  for (const call of calls) {
    const {keys, writes} = call.command;
    const earliest = writes ? afterAll : afterWrites;
    let wave = 0;
    for (const key of keys) wave = Math.max(wave, earliest.get(identity(key)) ?? 0);
    for (const key of keys) {
      const id = identity(key);
      if (writes) afterWrites.set(id, wave + 1);
      afterAll.set(id, Math.max(afterAll.get(id) ?? 0, wave + 1));
    }
    (result[wave] ??= []).push(call);
  }
  return result;
}

/** Looks names up. */

import dns, {type LookupAddress} from "node:dns";
import {isIP, type LookupFunction} from "node:net";
import {setTimeout as sleep} from "node:timers/promises";

/**
 * A host that has been found before waits so long for a new lookup, and then goes by the last. A silent name server
 * can make every lookup take longer than any attempt may.
 */
const LOOKUP_GRACE_MS = 250;

/** Returns the items in random order. */
export function shuffled<T>(items: readonly T[]): T[] {
  return items.map(item => ({item, rank: Math.random()})).sort((a, b) => a.rank - b.rank).map(({item}) => item);
}

/** Has a socket try some IP addresses in turn, whatever its host. */
export function among(ips: LookupAddress[]): LookupFunction {
  return (_host, options, done) => {
    if (options.all || !ips[0]) process.nextTick(done, null, ips);
    else process.nextTick(done, null, ips[0].address, ips[0].family);
  };
}

/** A lookup cannot be interrupted, and keeps one of Node's few threads. So callers that want the same name share it. */
export class Names {
  readonly #underWay = new Map<string, Promise<LookupAddress[]>>();
  readonly #found = new Map<string, LookupAddress[]>();

  /** Returns a host's IP addresses in random order, so that a retry may reach another of the host's nodes. */
  async lookUp(host: string): Promise<LookupAddress[]> {
    const family = isIP(host);
    if (family) return [{address: host, family}];
    const fresh = this.#lookUp(host), last = this.#found.get(host);
    return shuffled(await (last ? Promise.race([fresh, sleep(LOOKUP_GRACE_MS, last, {ref: false})]) : fresh));
  }

  /** Returns what the latest lookup of a host has found. */
  known(host: string): string[] {
    return this.#found.get(host)?.map(({address}) => address) ?? [];
  }

  #lookUp(host: string): Promise<LookupAddress[]> {
    const lookup = this.#underWay.get(host) ?? new Promise<LookupAddress[]>((resolve, reject) => {
      dns.lookup(host, {all: true}, (error, found) => {
        if (error) {
          reject(error);
          return;
        }
        this.#found.set(host, found);
        resolve(found);
      });
    }).finally(() => this.#underWay.delete(host));
    this.#underWay.set(host, lookup);
    return lookup;
  }
}

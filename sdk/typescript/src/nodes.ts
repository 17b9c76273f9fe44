/** The nodes at a client's addresses: which cluster they belong to, and the connections to them. */

import type {LookupAddress} from "node:dns";
import {ErrorReply} from "@redis/client";
import {type Address, Connection, type Credentials, type Limits, LONGEST_TIMER_MS} from "./connection.js";
import {InvalidError, LarchError, NotAppliedError, OtherClusterError, UnauthenticatedError} from "./errors.js";
import {Link} from "./links.js";
import {among, Names, shuffled} from "./names.js";
import type {Name} from "./results.js";
import {errorClass, type ErrorClass} from "./wire.js";

// Once most addresses have named their cluster, the others have this long in which to contradict them.
const SURVEY_GRACE_MS = 500;
// A sound node answers within 3.75 s, if only with TRYAGAIN or UNKNOWN. One that is silent for longer is frozen.
export const MAX_PATIENCE_MS = 4000;
// A client that has left its home node looks so often, or up to twice as often, whether that serves again.
const HOME_CHECK_MS = 10_000;
// It asks about so many of the keys that the home has last failed, since in a partition a node serves only some.
const HOME_CHECK_KEYS = 8;

/** What a node says of its cluster. The id window is zero if the node has yet to hear of it. */
interface Greeting {
  clusterId: string;
  idWindowMs: number;
  /** The HOST:PORT of each node's Redis port, be it dead or alive. Only a survey asks for them. */
  nodes: string[];
}

/** Reads an array of HOST:PORT, or one string of them with commas between, and puts them in random order. */
function parseAddresses(addresses: string | readonly string[]): [Address, ...Address[]] {
  const given: unknown = typeof addresses === "string" ? addresses.split(",") : addresses;
  if (!Array.isArray(given)) {
    throw new InvalidError("the addresses must be an array of HOST:PORT, or one string with commas between");
  }
  const texts = given.map(address => String(address).trim());
  const [first, ...rest] = shuffled([...new Set(texts)]).map(text => {
    const url = URL.canParse(`larch://${text}`) ? new URL(`larch://${text}`) : undefined;
    if (url?.host !== text || !Number(url.port)) {
      throw new InvalidError("each address must be the HOST:PORT of a node's Redis port");
    }
    return {host: url.hostname.replace(/^\[|\]$/g, ""), port: Number(url.port), text};
  });
  if (!first) throw new InvalidError("there must be at least one address");
  return [first, ...rest];
}

/** Names one of the hosts at an address. */
function labelOf({text, host}: Address, ip: string): string {
  return ip === host ? text : `${text} at ${ip}`;
}

/** Says why a node could not be used. A `NotAppliedError` may pass, and any other needs somebody to mend it. */
export function describeFailure(address: Address, cause: unknown): LarchError {
  if (cause instanceof LarchError) return cause;
  const {message, code = ""} = cause as NodeJS.ErrnoException;
  const reason = `${address.text}: ${message || code}`;
  if (cause instanceof ErrorReply && errorClass(message) === UnauthenticatedError) {
    return new UnauthenticatedError(reason);
  }
  if (cause instanceof ErrorReply && message.includes("needs TLS")) return new InvalidError(reason);
  // Node has many codes for a certificate that it does not trust, and no class.
  return /CERT|SIGNATURE/.test(code) ? new InvalidError(reason, {cause}) : new NotAppliedError(reason, {cause});
}

/** Waits for work that another call may have begun with a later deadline. */
async function until<T>(deadline: number, work: Promise<T>): Promise<T> {
  let timer;
  const late = new Promise<never>((_, reject) => {
    const ms = Math.min(Math.max(deadline - performance.now(), 1), LONGEST_TIMER_MS);
    timer = setTimeout(() => { reject(new NotAppliedError("no node has answered yet")); }, ms);
  });
  try {
    return await Promise.race([work, late]);
  } finally {
    clearTimeout(timer);
  }
}

/** Keeps connections, each of which has shown that it leads to the client's one cluster. */
export class Nodes {
  readonly addresses: readonly Address[];
  /** Where the next call begins. */
  preferred: Address;
  closed = false;
  surveyed = false;

  /** Programs that have the same list spread over its nodes, and those that lose one node spread over the others. */
  readonly #home: Address;
  #checkHomeAt: number | undefined;
  #unservedKeys: readonly Name[] = ["larchkv"];
  readonly #credentials: Credentials;
  readonly #names = new Names();
  #clusterId: string | undefined;
  #survey: Promise<void> | undefined;
  readonly #shared = new Map<Address, Link>();
  readonly #opening = new Map<Address, Promise<Link>>();
  /** Idle connections for reads that wait, which would hold up all the calls behind them on a shared one. */
  readonly #spare = new Map<Address, Link[]>();

  constructor(addresses: string | readonly string[], credentials: Credentials, clusterId: string | undefined) {
    if (typeof credentials.tls === "string" || credentials.tls instanceof Uint8Array) {
      throw new InvalidError('tls must be the options of a TLS connection, such as {ca: readFileSync("ca.crt")}');
    }
    if (credentials.token && !credentials.tls) {
      throw new InvalidError("a token needs tls, or it would be sent in the clear");
    }
    if (clusterId !== undefined && !/^[0-9a-f]{1,16}$/i.test(clusterId)) {
      throw new InvalidError("clusterId must be the id that larch status shows");
    }
    [this.preferred] = this.addresses = parseAddresses(addresses);
    this.#home = this.preferred;
    this.#credentials = credentials;
    this.#clusterId = clusterId && BigInt(`0x${clusterId}`).toString(16);
  }

  /** Returns the address to try after this one. */
  after(address: Address): Address {
    return this.addresses[(this.addresses.indexOf(address) + 1) % this.addresses.length] ?? address;
  }

  /** Asks all addresses for their cluster, before the first command. The client keeps to it for good. */
  survey(limits: Limits): Promise<void> {
    if (this.#survey) return until(limits.deadline, this.#survey);
    return (this.#survey = this.#askAll(limits)
      .then(found => { this.#chooseCluster(...found); })
      .finally(() => (this.#survey = undefined)));
  }

  /** Returns each address's best answer, and the cluster of every host that has greeted. A name may have many. */
  async #askAll(limits: Limits): Promise<[Map<Address, Greeting | LarchError>, Map<string, string>]> {
    const answers = new Map<Address, Greeting | LarchError>(), clusters = new Map<string, string>();
    const greeted = new Set<Address>();
    let grace: NodeJS.Timeout | undefined;
    await new Promise(stopWaiting => {
      const fail = (address: Address) => (error: unknown) => {
        const earlier = answers.get(address);
        if (!earlier || earlier instanceof NotAppliedError) answers.set(address, describeFailure(address, error));
      };
      const askHost = async (address: Address, ip: LookupAddress) => {
        const [link, greeting] = await this.#connect(address, limits, ["nodes"], [ip]);
        link.connection.retire();
        answers.set(address, greeting);
        clusters.set(labelOf(address, ip.address), greeting.clusterId);
        if (2 * greeted.add(address).size > this.addresses.length) {
          grace ??= setTimeout(stopWaiting, Math.min(SURVEY_GRACE_MS, limits.patienceMs));
        }
      };
      const ask = async (address: Address) => {
        const ips = await this.#lookUp(address, limits);
        await Promise.all(ips.map(ip => askHost(address, ip).catch(fail(address))));
      };
      void Promise.all(this.addresses.map(address => ask(address).catch(fail(address)))).then(stopWaiting);
    });
    clearTimeout(grace);
    return [answers, clusters];
  }

  #chooseCluster(answers: Map<Address, Greeting | LarchError>, clusters: Map<string, string>): void {
    if (new Set(clusters.values()).size > 1) {
      const list = [...clusters].map(([host, clusterId]) => `${host} is of ${clusterId}`).join(", ");
      throw new OtherClusterError(`the addresses belong to different clusters: ${list}; mend them, or give clusterId`);
    }
    const found = this.addresses.flatMap(address => {
      const answer = answers.get(address);
      return !answer || answer instanceof LarchError ? [] : [{address, ...answer}];
    });
    const [chosen] = found;
    if (!chosen) {
      const problems = [...answers.values()].filter(answer => answer instanceof LarchError);
      const kinds = problems.map(problem => problem.constructor as ErrorClass);
      const kind = [UnauthenticatedError, NotAppliedError].find(k => kinds.includes(k)) ?? kinds[0] ?? NotAppliedError;
      throw new kind(problems.map(problem => problem.message).join("; "));
    }
    const unknown = this.#clusterId ? [] : this.#unknownTo(found, clusters);
    if (2 * unknown.length >= this.addresses.length) {
      throw new NotAppliedError(
        `${chosen.address.text} is of cluster ${chosen.clusterId}, which may be a stranger: it has no node at ` +
        `${unknown.map(({text}) => text).join(", ")}, and none answers there; ` +
        "give clusterId, or take those off the list",
      );
    }
    this.preferred = chosen.address;
    this.#clusterId = chosen.clusterId;
    this.surveyed = true;
  }

  /**
   * A cluster is believed only if most addresses are its own: they say so, or it lists them among its nodes'. So a lone
   * survivor is believed, since it knows the dead, and a stranger is not. This returns the other addresses.
   */
  #unknownTo(found: Greeting[], greeted: Map<string, string>): Address[] {
    const listed = new Set(found.flatMap(node => node.nodes));
    const isListed = (host: string, port: number) => listed.has(host.includes(":") ? `[${host}]:${port}` : `${host}:${port}`);
    return this.addresses.filter(address => {
      const known = this.#names.known(address.host), ips = known.length > 0 ? known : [address.host];
      const own = ips.filter(ip => greeted.has(labelOf(address, ip)) || isListed(ip, address.port));
      // A name is the cluster's if half of its hosts are, since it may be of one machine with two addresses.
      return !isListed(address.host, address.port) && 2 * own.length < ips.length;
    });
  }

  /** Follows an attempt through a node that has not ended a command with these keys. */
  noteUnserved(address: Address | undefined, keys: readonly Name[]): void {
    if (address === this.#home && keys.length > 0) this.#unservedKeys = keys.slice(0, HOME_CHECK_KEYS);
  }

  /**
   * Has a client that is away return, once its home serves. Restarts would otherwise sweep all clients together.
   * The check is made in the background, so that no call waits for a node that is still frozen or cut off.
   */
  considerGoingHome(): void {
    const due = this.#checkHomeAt;
    if (this.preferred === this.#home) {
      this.#checkHomeAt = undefined;
    } else if (due === undefined || performance.now() >= due) {
      this.#checkHomeAt = performance.now() + HOME_CHECK_MS * (1 - Math.random() / 2);
      if (due !== undefined) void this.#checkHome();
    }
  }

  async #checkHome(): Promise<void> {
    const limits = {patienceMs: MAX_PATIENCE_MS, deadline: performance.now() + MAX_PATIENCE_MS};
    const link = await this.#connect(this.#home, limits).then(([opened]) => opened, () => undefined);
    const checks = this.#unservedKeys.map(key => ["STOCK.STATUS", key, "home"]);
    link?.connection.send(checks, limits, (replies, failure) => {
      link.connection.retire();
      // A token with a prefix may get NOPERM. But then the node has just had a second node vouch for that token.
      const refusals = replies.filter(reply => reply instanceof ErrorReply).map(({message}) => errorClass(message));
      if (!failure && !refusals.includes(NotAppliedError) && !refusals.includes(UnauthenticatedError)) {
        this.preferred = this.#home;
      }
    });
  }

  /** Returns the connection that calls to a node share, if it is open. */
  shared(address: Address): Link | undefined {
    const link = this.#shared.get(address);
    return link?.connection.isSound ? link : undefined;
  }

  /** Opens that connection, once for all the calls that want it. */
  openShared(address: Address, limits: Limits): Promise<Link> {
    let opening = this.#opening.get(address);
    if (opening) return until(limits.deadline, opening);
    opening = this.#connect(address, limits)
      .then(([link]) => {
        this.#shared.set(address, link);
        if (this.closed) link.connection.retire();
        return link;
      })
      .finally(() => this.#opening.delete(address));
    this.#opening.set(address, opening);
    return opening;
  }

  /** Returns a connection for the caller alone, who must give it back. */
  async borrow(address: Address, limits: Limits): Promise<Link> {
    const spare = this.#spare.get(address)?.pop();
    return spare?.connection.isSound ? spare : (await this.#connect(address, limits))[0];
  }

  giveBack(link: Link): void {
    if (this.closed || !link.connection.isSound) link.connection.retire();
    else this.#spare.set(link.address, [...(this.#spare.get(link.address) ?? []), link]);
  }

  /** Turns later calls away from a node that has failed. */
  noteFailure(address: Address): void {
    if (this.preferred === address) this.preferred = this.after(address);
  }

  /** Closes each connection once no call is using it. */
  close(): void {
    this.closed = true;
    for (const link of [...this.#shared.values(), ...[...this.#spare.values()].flat()]) link.connection.retire();
  }

  #lookUp({host}: Address, {patienceMs, deadline}: Limits): Promise<LookupAddress[]> {
    return until(Math.min(performance.now() + patienceMs, deadline), this.#names.lookUp(host));
  }

  /** Connects to one of some IP addresses, or of all the host's. It passes over those of another cluster. */
  async #connect(
    address: Address, limits: Limits, sections: string[] = [], ips?: LookupAddress[],
  ): Promise<[Link, Greeting]> {
    ips ??= await this.#lookUp(address, limits);
    const link = new Link(address, new Connection(address, this.#credentials, among(ips)));
    try {
      await link.connection.open(limits);
      return [link, await this.greet(link, limits, ...sections)];
    } catch (error) {
      const others = ips.filter(ip => ip.address !== link.connection.ip);
      link.connection.retire();
      if (!(error instanceof OtherClusterError) || others.length === 0 || others.length === ips.length) throw error;
      return this.#connect(address, limits, sections, others);
    }
  }

  /** Asks a node about its cluster, with any further sections of INFO. It refuses any cluster but the client's. */
  async greet(link: Link, limits: Limits, ...sections: string[]): Promise<Greeting> {
    const {address, connection} = link;
    const info = String(await connection.ask(["INFO", "server", ...sections], limits));
    const clusterId = /larch_cluster_id:([0-9a-f]+)/.exec(info)?.[1];
    const idWindowMs = /larch_id_window_ms:(\d+)/.exec(info)?.[1];
    if (!clusterId || !idWindowMs) {
      throw new OtherClusterError(`${address.text} names no cluster: it is not a Larch node, or needs an upgrade`);
    }
    if (this.#clusterId && clusterId !== this.#clusterId) {
      throw new OtherClusterError(`${address.text} is of cluster ${clusterId}, not ${this.#clusterId}`);
    }
    const tick = /larch_tick:(\d+)/.exec(info)?.[1];
    if (tick) link.hearTick(Number(tick));
    link.hearIdWindow(Number(idWindowMs));
    return {clusterId, idWindowMs: Number(idWindowMs), nodes: /larch_nodes:(\S+)/.exec(info)?.[1]?.split(",") ?? []};
  }
}

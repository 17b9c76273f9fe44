/** The nodes at a client's addresses: which cluster they belong to, and the connections to them. */

import {ErrorReply} from "@redis/client";
import {type Address, Connection, type Credentials, type Limits, LONGEST_TIMER_MS} from "./connection.js";
import {InvalidError, LarchError, NotAppliedError, OtherClusterError, UnauthenticatedError} from "./errors.js";
import {errorClass, type ErrorClass} from "./wire.js";

// Once most addresses have named their cluster, the others have this long in which to contradict them.
const SURVEY_GRACE_MS = 500;

/** What a node says of its cluster. The id window is zero if the node has yet to hear of it. */
interface Greeting {
  clusterId: string;
  idWindowMs: number;
}

/** Reads an array of HOST:PORT, or one string of them with commas between. */
function parseAddresses(addresses: string | readonly string[]): [Address, ...Address[]] {
  const given: unknown = typeof addresses === "string" ? addresses.split(",") : addresses;
  if (!Array.isArray(given)) {
    throw new InvalidError("the addresses must be an array of HOST:PORT, or one string with commas between");
  }
  const texts = given.map(address => String(address).trim());
  const [first, ...rest] = [...new Set(texts)].map(text => {
    const url = URL.canParse(`larch://${text}`) ? new URL(`larch://${text}`) : undefined;
    if (url?.host !== text || !Number(url.port)) {
      throw new InvalidError("each address must be the HOST:PORT of a node's Redis port");
    }
    return {host: url.hostname.replace(/^\[|\]$/g, ""), port: Number(url.port), text};
  });
  if (!first) throw new InvalidError("there must be at least one address");
  return [first, ...rest];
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

  readonly #credentials: Credentials;
  #clusterId: string | undefined;
  #survey: Promise<void> | undefined;
  readonly #shared = new Map<Address, Connection>();
  readonly #opening = new Map<Address, Promise<Connection>>();
  /** Idle connections for reads that wait, which would hold up all the calls behind them on a shared one. */
  readonly #spare = new Map<Address, Connection[]>();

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
      .then(answers => { this.#chooseCluster(answers); })
      .finally(() => (this.#survey = undefined)));
  }

  async #askAll(limits: Limits): Promise<Map<Address, Greeting | LarchError>> {
    const answers = new Map<Address, Greeting | LarchError>();
    let greeted = 0;
    let grace: NodeJS.Timeout | undefined;
    await new Promise(stopWaiting => {
      const ask = async (address: Address) => {
        try {
          const [connection, greeting] = await this.#connect(address, limits);
          connection.retire();
          answers.set(address, greeting);
          if (2 * ++greeted > this.addresses.length) {
            grace ??= setTimeout(stopWaiting, Math.min(SURVEY_GRACE_MS, limits.patienceMs));
          }
        } catch (error) {
          answers.set(address, describeFailure(address, error));
        }
      };
      void Promise.all(this.addresses.map(ask)).then(stopWaiting);
    });
    clearTimeout(grace);
    return answers;
  }

  #chooseCluster(answers: Map<Address, Greeting | LarchError>): void {
    const found = [...answers].flatMap(([address, a]) => (a instanceof LarchError ? [] : [{address, ...a}]));
    if (new Set(found.map(node => node.clusterId)).size > 1) {
      const list = found.map(node => `${node.address.text} is of ${node.clusterId}`).join(", ");
      throw new OtherClusterError(`the addresses belong to different clusters: ${list}; mend them, or give clusterId`);
    }
    const chosen = found[Math.floor(Math.random() * found.length)]; // Programs with one list spread over its nodes.
    if (!chosen) {
      const problems = [...answers.values()].filter(answer => answer instanceof LarchError);
      const kinds = problems.map(problem => problem.constructor as ErrorClass);
      const kind = [UnauthenticatedError, NotAppliedError].find(k => kinds.includes(k)) ?? kinds[0] ?? NotAppliedError;
      throw new kind(problems.map(problem => problem.message).join("; "));
    }
    this.preferred = chosen.address;
    this.#clusterId = chosen.clusterId;
    this.surveyed = true;
  }

  /** Returns the connection that calls to a node share, if it is open. */
  shared(address: Address): Connection | undefined {
    const connection = this.#shared.get(address);
    return connection?.isSound ? connection : undefined;
  }

  /** Opens that connection, once for all the calls that want it. */
  openShared(address: Address, limits: Limits): Promise<Connection> {
    let opening = this.#opening.get(address);
    if (opening) return until(limits.deadline, opening);
    opening = this.#connect(address, limits)
      .then(([connection]) => {
        this.#shared.set(address, connection);
        if (this.closed) connection.retire();
        return connection;
      })
      .finally(() => this.#opening.delete(address));
    this.#opening.set(address, opening);
    return opening;
  }

  /** Returns a connection for the caller alone, who must give it back. */
  async borrow(address: Address, limits: Limits): Promise<Connection> {
    const spare = this.#spare.get(address)?.pop();
    return spare?.isSound ? spare : (await this.#connect(address, limits))[0];
  }

  giveBack(address: Address, connection: Connection): void {
    if (this.closed || !connection.isSound) connection.retire();
    else this.#spare.set(address, [...(this.#spare.get(address) ?? []), connection]);
  }

  /** Turns later calls away from a node that has failed. */
  noteFailure(address: Address): void {
    if (this.preferred === address) this.preferred = this.after(address);
  }

  /** Closes each connection once no call is using it. */
  close(): void {
    this.closed = true;
    for (const connection of [...this.#shared.values(), ...[...this.#spare.values()].flat()]) connection.retire();
  }

  async #connect(address: Address, limits: Limits): Promise<[Connection, Greeting]> {
    const connection = new Connection(address, this.#credentials);
    try {
      await connection.open(limits);
      return [connection, await this.greet(address, connection, limits)];
    } catch (error) {
      connection.retire();
      throw error;
    }
  }

  /** Asks a node about its cluster, and refuses any cluster but the client's. */
  async greet(address: Address, connection: Connection, limits: Limits): Promise<Greeting> {
    const info = String(await connection.ask(["INFO", "server"], limits));
    const clusterId = /larch_cluster_id:([0-9a-f]+)/.exec(info)?.[1];
    const idWindowMs = /larch_id_window_ms:(\d+)/.exec(info)?.[1];
    if (!clusterId || !idWindowMs) {
      throw new OtherClusterError(`${address.text} names no cluster: it is not a Larch node, or needs an upgrade`);
    }
    if (this.#clusterId && clusterId !== this.#clusterId) {
      throw new OtherClusterError(`${address.text} is of cluster ${clusterId}, not ${this.#clusterId}`);
    }
    return {clusterId, idWindowMs: Number(idWindowMs)};
  }
}

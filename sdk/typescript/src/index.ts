/** The client for Larch, a replicated store of stock counts and holds. */

export {Client, type BatchOptions, type BatchResults, type ClientOptions, type RunOptions} from "./client.js";
export * as commands from "./commands.js";
export * from "./errors.js";
export type * from "./results.js";
export type {Command} from "./wire.js";

// Sells a cart of kettles and cups through node-redis.

import {randomUUID} from "node:crypto";
import {readFileSync} from "node:fs";
import {setTimeout as sleep} from "node:timers/promises";
import {createClient, ErrorReply} from "redis";

const {LARCH_CA_FILE: ca, LARCH_TOKEN: password} = process.env;
const larch = await createClient({
  url: `${ca ? "rediss" : "redis"}://${process.argv[2] ?? "127.0.0.1:7401"}`,
  password,
  socket: ca ? {tls: true, ca: readFileSync(ca)} : {},
}).on("error", error => console.error(error.message)).connect();

// Every stock command is safe to repeat: none sells, delivers or reserves twice.
async function stock(verb, ...args) {
  const deadline = performance.now() + 30_000; // well within the id window
  for (;;) {
    try {
      return await larch.sendCommand([`STOCK.${verb}`, ...args.map(String)]);
    } catch (error) {
      const passing = !(error instanceof ErrorReply) || /^(TRYAGAIN|UNKNOWN)/.test(error.message);
      if (!passing || performance.now() > deadline) throw error;
      await sleep(100);
    }
  }
}

// Resolves to OK, or to the word with which the command was refused because its hold has ended.
const attempt = (...command) => stock(...command).catch(error => {
  const [word] = error.message.split(" ");
  if (!["COMMITTED", "EXPIRED", "RELEASED", "NOHOLD"].includes(word)) throw error;
  return word;
});

// Sells every line, or none if one has lapsed. After a crash, calling it within five minutes finishes the sale.
async function sell(hold, keys) {
  const began = Date.now();
  const answers = await Promise.all(keys.map(key => attempt("EXTEND", key, hold, 300_000)));
  if (Date.now() - began > 30_000) return sell(hold, keys); // the first lines may have used up their extensions meanwhile
  if (!answers.includes("COMMITTED") && answers.some(answer => answer !== "OK")) {
    throw new Error(`${hold} has lapsed, and nothing was sold`);
  }
  const sales = await Promise.all(keys.map(key => attempt("COMMIT", key, hold)));
  const unsold = keys.filter((_, i) => sales[i] !== "OK");
  if (unsold.length > 0) throw new Error(`${hold} was finished too late for ${unsold}`);
}

const shop = `examples/${randomUUID()}`;
const kettles = `${shop}/kettle`, cups = `${shop}/cup`;
console.log("on hand:", await stock("ADD", kettles, 10, "delivery-1"));
console.log("the same delivery again:", await stock("ADD", kettles, 10, "delivery-1"));
await stock("ADD", cups, 6, "delivery-1");

await stock("RESERVE", kettles, "cart-7", 2, 600_000);
await stock("RESERVE", cups, "cart-7", 4, 600_000);
console.log("on hand and held:", ...await stock("GET", kettles));
await stock("RESERVE", kettles, "cart-8", 9, 600_000).catch(error => {
  if (!error.message.startsWith("INSUFFICIENT")) throw error;
  console.log("too few for cart-8");
});
await sell("cart-7", [kettles, cups]);
console.log("on hand and held:", ...await stock("GET", kettles));
await larch.close();

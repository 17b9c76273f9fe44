// Sells two kettles through node-redis.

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

// Every stock command is safe to repeat, since each write carries a name.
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

const key = `examples/${randomUUID()}`;
console.log("on hand:", await stock("ADD", key, 10, "delivery-1"));
console.log("the same delivery again:", await stock("ADD", key, 10, "delivery-1"));
console.log("left for others:", await stock("RESERVE", key, "cart-7", 2, 600_000));
await stock("RESERVE", key, "cart-8", 9, 600_000).catch(error => {
  if (!error.message.startsWith("INSUFFICIENT")) throw error;
  console.log("too few for cart-8");
});
await stock("COMMIT", key, "cart-7");
console.log("on hand and held:", ...await stock("GET", key));
await larch.close();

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

// Every stock or cart command is safe to repeat: none sells, delivers or reserves twice.
async function send(...command) {
  const deadline = performance.now() + 30_000; // well within the id window
  for (;;) {
    try {
      return await larch.sendCommand(command.map(String));
    } catch (error) {
      const passing = !(error instanceof ErrorReply) || /^(TRYAGAIN|UNKNOWN)/.test(error.message);
      if (!passing || performance.now() > deadline) throw error;
      await sleep(100);
    }
  }
}

// Sells every line or none, and resolves to which. After a crash, the same call gives the same answer.
const sell = (cart, version) => send("CART.COMMIT", cart, version).then(() => true, error => {
  if (/^(EXPIRED|RELEASED)/.test(error.message)) return false;
  if (error.message.startsWith("NOHOLD")) {
    throw new Error(`${cart} is unknown, and may have been sold long ago: look in the order's own records`);
  }
  throw error;
});

const shop = `examples/${randomUUID()}`;
const kettles = `${shop}/kettle`, cups = `${shop}/cup`;
console.log("on hand:", await send("STOCK.ADD", kettles, 10, "delivery-1"));
console.log("the same delivery again:", await send("STOCK.ADD", kettles, 10, "delivery-1"));
await send("STOCK.ADD", cups, 6, "delivery-1");

await send("CART.RESERVE", `${shop}/cart-7`, 1, 600_000, kettles, 2, cups, 4);
console.log("on hand and held:", ...await send("STOCK.GET", kettles));
await send("CART.RESERVE", `${shop}/cart-8`, 1, 600_000, kettles, 9).catch(error => {
  if (!error.message.startsWith("INSUFFICIENT")) throw error;
  console.log("too few for cart-8");
});
if (!await sell(`${shop}/cart-7`, 1)) throw new Error("cart-7 has lapsed, and nothing was sold");
console.log("on hand and held:", ...await send("STOCK.GET", kettles));
await larch.close();

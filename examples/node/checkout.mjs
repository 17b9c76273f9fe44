// Sells a cart of kettles and cups through the TypeScript package, which does its own retrying.

import {randomUUID} from "node:crypto";
import {readFileSync} from "node:fs";
import {Client, InsufficientError} from "larchkv";

const {LARCH_CA_FILE: caFile, LARCH_TOKEN: token} = process.env;
const tls = caFile ? {ca: readFileSync(caFile)} : undefined;
const larch = new Client(process.argv[2] ?? "127.0.0.1:7401", {tls, token});

const shop = `examples/${randomUUID()}`;
const kettles = `${shop}/kettle`, cups = `${shop}/cup`;
console.log(`on hand: ${await larch.stockAdd(kettles, 10, "delivery-1")}`);
console.log(`the same delivery again: ${await larch.stockAdd(kettles, 10, "delivery-1")}`);
await larch.stockAdd(cups, 6, "delivery-1");

async function show() {
  const {onHand, held} = await larch.stockGet(kettles);
  console.log(`on hand and held: ${onHand} ${held}`);
}

await larch.cartReserve(`${shop}/cart-7`, 1, 600_000, {[kettles]: 2, [cups]: 4});
await show();
try {
  await larch.cartReserve(`${shop}/cart-8`, 1, 600_000, {[kettles]: 9});
} catch (error) {
  if (!(error instanceof InsufficientError)) throw error;
  console.log(`too few for cart-8: ${error.shortages[0].available} available`);
}

// This sells every line or none. After a crash, the same call says which.
await larch.cartCommit(`${shop}/cart-7`, 1);
await show();

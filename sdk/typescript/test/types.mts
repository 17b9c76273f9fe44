// The tests compile this against the installed package, to check its declarations. It is not run.

import {Client, commands, type Cart, type LarchError} from "larchkv";

const larch = new Client("127.0.0.1:7401");
export const onHand: bigint = await larch.stockAdd("kettle", 1, "delivery", {force: true});
export const results: [bigint | LarchError, Cart | null | LarchError] =
  await larch.batch([commands.stockAdd("kettle", 1, "delivery"), commands.cartGet("cart")]);
// @ts-expect-error A write needs an id.
await larch.stockAdd("kettle", 1);
// @ts-expect-error An id is text or bytes. Without Node's types, it would be anything.
await larch.stockAdd("kettle", 1, undefined);

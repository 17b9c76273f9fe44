// Times the package beside bare node-redis, in alternating runs, and checks every answer. Run it with make bench-sdk.

import {randomUUID} from "node:crypto";
import {createClient, RESP_TYPES} from "@redis/client";
import {Client, commands} from "larchkv";

const ROUNDS = 31, RUN_MS = 100, BATCH = 500, ON_ONE_KEY = 20, CALLERS = 64;
const bare = await createClient({url: `redis://${process.argv[2]}`}).connect();
const exact = bare.withTypeMapping({[RESP_TYPES.NUMBER]: String});
const larch = new Client(process.argv[2]);
const shop = randomUUID();
const keys = Array.from({length: BATCH}, (_, n) => `${shop}/${n}`);
let serial = 0;
const newKey = () => `${shop}/new/${serial++}`;
const median = numbers => numbers.toSorted((a, b) => a - b)[numbers.length >> 1];

async function microsecondsEach([work, isRight], callers) {
  const begun = performance.now();
  let count = 0;
  await Promise.all(Array.from({length: callers}, async () => {
    for (; performance.now() - begun < RUN_MS; count++) {
      if (!isRight(await work())) throw new Error("a wrong answer");
    }
  }));
  return 1000 * (performance.now() - begun) / count;
}

async function compare(title, library, ours, callers = 1) {
  const runs = [];
  for (let round = 0; round <= ROUNDS; round++) {
    runs.push([await microsecondsEach(library, callers), await microsecondsEach(ours, callers)]);
  }
  runs.shift();
  const ratios = runs.map(([a, b]) => b / a);
  const [a, b] = [0, 1].map(side => median(runs.map(run => run[side])).toFixed(1).padStart(7));
  const [middle, least, most] = [median(ratios), Math.min(...ratios), Math.max(...ratios)].map(r => r.toFixed(2));
  console.log(`${title.padEnd(32)} bare ${a} us   package ${b} us   ratio ${middle} (${least} to ${most})`);
}

const bareRead = key => bare.sendCommand(["STOCK.GET", key, "SHORT"]);
const bareWrite = () => bare.sendCommand(["STOCK.ADD", newKey(), "5", "delivery"]);
const reads = [[() => bareRead(keys[0]), r => r[0] === 5], [() => larch.stockGet(keys[0]), r => r.onHand === 5n]];
const writes = [[bareWrite, n => n === 5], [() => larch.stockAdd(newKey(), 5, "delivery"), n => n === 5n]];

await larch.batch(keys.map(key => commands.stockAdd(key, 5, "delivery")));
await compare("one read", ...reads);
await compare("one write", ...writes);
await compare(`reads of ${CALLERS} callers`, ...reads, CALLERS);
await compare(
  "the same, with exact bare counts",
  [async () => (await exact.sendCommand(["STOCK.GET", keys[0], "SHORT"])).map(BigInt), r => r[0] === 5n],
  reads[1],
  CALLERS,
);
await compare(`writes of ${CALLERS} callers`, ...writes, CALLERS);
await compare(
  `batch of ${BATCH} reads`,
  [() => Promise.all(keys.map(bareRead)), all => all.every(r => r[0] === 5)],
  [() => larch.batch(keys.map(commands.stockGet)), all => all.every(r => r.onHand === 5n)],
);
await compare(
  `batch of ${BATCH} writes`,
  [() => Promise.all(keys.map(bareWrite)), all => all.every(n => n === 5)],
  [() => larch.batch(keys.map(() => commands.stockAdd(newKey(), 5, "delivery"))), all => all.every(n => n === 5n)],
);
for (const ordered of [false, true]) {
  const ids = Array.from({length: ON_ONE_KEY}, (_, n) => `delivery-${n}`);
  const addAll = (key, add) => ids.map(id => add(key, id));
  await compare(
    `${ON_ONE_KEY} writes, one key, ${ordered ? "ordered" : "unordered"}`,
    [
      () => Promise.all(addAll(newKey(), (key, id) => bare.sendCommand(["STOCK.ADD", key, "1", id]))),
      all => all.every((n, i) => n === i + 1),
    ],
    [
      () => larch.batch(addAll(newKey(), (key, id) => commands.stockAdd(key, 1, id)), {ordered}),
      all => all.every((n, i) => n === BigInt(i + 1)),
    ],
  );
}
bare.destroy();

// What only JavaScript has. The tests in sdk/test run this file, with a cluster's addresses in SDK_ADDRESSES.

import assert from "node:assert/strict";
import {randomUUID} from "node:crypto";
import dns from "node:dns";
import {once} from "node:events";
import {createRequire} from "node:module";
import {connect, createServer as createPlainServer} from "node:net";
import {pipeline} from "node:stream";
import {after, test} from "node:test";
import {createServer} from "node:tls";
import {runInNewContext} from "node:vm";
import {Client, commands, InvalidError, NotAppliedError, OtherClusterError} from "larchkv";

const addresses = process.env.SDK_ADDRESSES;
const larch = new Client(addresses); // It is never closed, and must not keep the process running.
// The tests' own sockets do not keep it running either, so this must while a test waits only for one of those.
const running = setInterval(() => undefined, 1000);
after(() => clearInterval(running));

test("bad input is refused before anything is sent", async () => {
  const mistakes = [
    () => commands.stockAdd("k", 2 ** 53, "id"),
    () => commands.stockAdd("k", 1.5, "id"),
    () => commands.stockAdd("k", "1", "id"),
    () => commands.stockAdd("k", 1, undefined),
    () => commands.stockAdd("k", 1, "\ud800"),
    () => commands.stockAdd("k", 1, "id", {force: "no"}),
    () => commands.stockSet("k", 1, "id", {ifOnhand: 3}),
    () => commands.stockSet("k", 1, "id", 3),
    () => commands.cartSource("cart", 1, 1000, {}),
    () => commands.cartSource("cart", 1, 1000, [["k", 1]]),
    () => commands.cartSource("cart", 1, 1000, [{quantity: 1, keys: "kettle"}]),
    () => commands.cartSource("cart", 1, 1000, [{quantity: 1, keys: ["k"], keeps: 2}]),
    () => commands.stockMget("kettle"),
    () => commands.stockMget(Array(20_000).fill("k")),
    () => commands.stockGet("k".repeat(5 << 20)),
    () => commands.cartSell("cart", 2, ["k"]),
    () => commands.cartSell("cart", 2, undefined),
    () => commands.cartCommit("cart", 1, {kettle: 1}),
    () => commands.cartCommit("cart", 1, new Map([["kettle", 1]])),
    () => commands.cartCommit("cart", 1, Promise.resolve({lines: {kettle: 1}})),
    () => commands.cartReserve("cart", 1, 1000, Promise.resolve({kettle: 1})),
    () => commands.cartReserve("cart", 1, 1000, new (class Basket {})()),
    () => commands.cartReserve("cart", 1, 1000, () => ({kettle: 1})),
    () => larch.batch(commands.stockGet("k")),
    () => larch.batch([commands.stockGet]),
    () => larch.run(commands.stockGet("k"), {timeoutMs: NaN}),
    () => new Client([]),
    () => new Client(undefined),
    () => new Client(addresses, {tls: "ca.crt"}),
    () => new Client("127.0.0.1"),
    () => new Client("redis://127.0.0.1:7401"),
    () => new Client(addresses, {token: "secret"}),
    () => new Client(addresses, {clusterId: "shop"}),
    () => new Client(addresses, {timeout: 3}),
  ];
  for (const mistake of mistakes) await assert.rejects(async () => mistake(), InvalidError, String(mistake));
});

test("lines can be an object, a Map, or a cart's own", async () => {
  const key = randomUUID(), cart = `${key}/cart`;
  await larch.stockAdd(key, 5n, "delivery");
  await larch.cartReserve(cart, 1, 600_000, {[key]: 4});
  await larch.cartSell(cart, 2, new Map([[key, 1n]]));
  const {version, lines} = await larch.cartGet(cart);
  await larch.cartCommit(cart, version, {lines});
  assert.deepEqual(await larch.stockGet(key), {onHand: 1n, held: 0n, shortfall: 0n});
});

test("lines can be an object with no prototype, or of another realm, as under Jest", () => {
  for (const lines of [Object.assign(Object.create(null), {kettle: 1}), runInNewContext("({kettle: 1})")]) {
    assert.deepEqual(commands.stockAdjust("move", lines).words, ["STOCK.ADJUST", "move", "kettle", "1"]);
  }
});

test("a Buffer that changes after the call does not change the command", async () => {
  const key = randomUUID(), buffer = Buffer.from(key);
  const added = larch.stockAdd(buffer, 1, "delivery");
  buffer.fill("x");
  await added;
  assert.equal((await larch.stockGet(key)).onHand, 1n);
});

test("a new connection builds no class of the library's, which would keep the event loop for long", async t => {
  await larch.stockGet("k");
  const library = createRequire(import.meta.resolve("larchkv"))("@redis/client/dist/lib/commander.js");
  const builds = t.mock.method(library, "attachConfig");
  await new Client(addresses.replace("127.0.0.1", "localhost")).stockGet("k");
  assert.equal(builds.mock.callCount(), 0);
});

test("a name that was found serves while its next lookup hangs", async t => {
  const lookups = t.mock.method(dns, "lookup", (_host, _options, done) => {
    if (lookups.mock.callCount() === 0) setImmediate(done, null, [{address: "127.0.0.1", family: 4}]);
  });
  const named = new Client(`node.test:${addresses.split(":").at(-1)}`, {timeoutMs: 30_000});
  assert.equal((await named.stockGet(randomUUID())).onHand, 0n);
  assert.equal(lookups.mock.callCount(), 2);
  named.close();
});

// Node.js crashed if TLS was begun before the socket had found its address. A shared key stands in for certificates.
test("a name with an address that refuses does not crash a client with TLS", async t => {
  const psk = Buffer.from("a key for this test"), common = {ciphers: "PSK", maxVersion: "TLSv1.2"};
  const proxy = createServer({...common, pskCallback: () => psk}, secured => {
    pipeline(secured, connect(Number(addresses.split(":").at(-1)), "127.0.0.1"), secured, () => undefined);
  });
  await once(proxy.listen(0, "127.0.0.1").unref(), "listening");
  const found = [{address: "127.0.0.1", family: 4}, {address: "::1", family: 6}];
  t.mock.method(dns, "lookup", (_host, _options, done) => setImmediate(done, null, found));
  const tls = {...common, pskCallback: () => ({psk, identity: "test"}), checkServerIdentity: () => undefined};
  for (let i = 0; i < 20; i++) {
    const secure = new Client(`node.test:${proxy.address().port}`, {tls, timeoutMs: 30_000});
    assert.equal((await secure.stockGet(randomUUID())).onHand, 0n);
    secure.close();
  }
});

test("a stranger among the addresses of a name gets no command", async t => {
  const port = Number(addresses.split(":").at(-1)), info = "larch_cluster_id:1 larch_id_window_ms:1000";
  const own = connect(port, "127.0.0.1").unref();
  own.write("INFO server\r\n");
  const clusterId = /larch_cluster_id:(\w+)/.exec(String(await once(own, "data")))[1];
  // It greets later than the node, so that a slow machine cannot have it believed before the node has answered.
  const stranger = createPlainServer(socket => {
    socket.on("error", () => undefined).on("data", async () => {
      await larch.stockGet("k");
      socket.write(`$${info.length}\r\n${info}\r\n`);
    }).unref();
  });
  await once(stranger.listen(port, "127.0.0.2").unref(), "listening");
  const found = [{address: "127.0.0.1", family: 4}, {address: "127.0.0.2", family: 4}];
  t.mock.method(dns, "lookup", (_host, _options, done) => setImmediate(done, null, found));
  let refusals = 0;
  for (let i = 0; i < 10; i++) {
    const doubtful = new Client(`node.test:${port}`), told = new Client(`node.test:${port}`, {clusterId});
    const outcome = await doubtful.stockGet(randomUUID()).catch(error => error);
    if (outcome instanceof OtherClusterError && outcome.message.includes("different clusters")) refusals++;
    else assert.equal(outcome.onHand, 0n); // The stranger was too late to contradict the node.
    assert.equal((await told.stockGet(randomUUID())).onHand, 0n);
    doubtful.close();
    told.close();
  }
  assert.ok(refusals > 0);
});

test("one host of a name is not believed for its silent others", async t => {
  const found = ["127.0.0.1", "127.0.0.3", "127.0.0.4"].map(address => ({address, family: 4}));
  t.mock.method(dns, "lookup", (_host, _options, done) => setImmediate(done, null, found));
  const client = new Client(`node.test:${addresses.split(":").at(-1)}`, {timeoutMs: 5000});
  await assert.rejects(client.stockGet("k"), error => error instanceof NotAppliedError && /may be a stranger/.test(error.message));
});

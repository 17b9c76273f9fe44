// Runs the requests of the tests in sdk/test through the package. driver_test.go describes them.

import {readFileSync} from "node:fs";
import {createInterface} from "node:readline";
import {Client, commands, LarchError, RefusedError} from "larchkv";

const camelCase = name => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
const snakeCase = name => name.replace(/[A-Z]/g, letter => `_${letter.toLowerCase()}`);
const renameKeys = (object, rename) => Object.fromEntries(Object.entries(object).map(([k, v]) => [rename(k), v]));
const isObject = value => value !== null && typeof value === "object" && !Array.isArray(value);

// JSON.parse would round a long number, so it is wrapped first.
function decode(line) {
  return JSON.parse(line.replace(/(?<=[[,:])-?\d{16,}(?=[\],}])/g, '{"bigint":"$&"}'), (_, value) => {
    if (!isObject(value)) return value;
    if ("bigint" in value) return BigInt(value.bigint);
    return "bytes" in value ? Buffer.from(value.bytes, "latin1") : renameKeys(value, camelCase);
  });
}

function encode(reply) {
  const text = JSON.stringify(reply, function (key, value) {
    if (Buffer.isBuffer(this[key])) return {bytes: this[key].toString("latin1")};
    if (typeof value === "bigint") return {bigint: String(value)};
    return isObject(value) ? renameKeys(value, snakeCase) : (value ?? null);
  });
  return text.replace(/\{"bigint":"(-?\d+)"\}/g, "$1");
}

function outcome(value) {
  if (!(value instanceof Error)) return {result: value};
  if (!(value instanceof LarchError)) return {error: {code: value.name, message: value.stack}};
  const {code, message, mayHaveApplied, shortages = []} = value;
  return {error: {code, message, mayHaveApplied, shortages, refused: value instanceof RefusedError}};
}

const invoke = (owner, {call, args = [], options}) => owner[camelCase(call)](...args, ...(options ? [options] : []));

async function serve(request) {
  if (request.batch) {
    return (await larch.batch(request.batch.map(step => invoke(commands, step)), request.options)).map(outcome);
  }
  if (request.call !== "feed") return invoke(larch, request);
  const events = [];
  for await (const page of invoke(larch, request)) {
    if (events.push(...page.events) >= request.events) return events;
  }
}

const {addresses, caFile, ...options} = decode(process.argv[2]);
const larch = new Client(addresses, {...options, tls: caFile && {ca: readFileSync(caFile)}});
createInterface({input: process.stdin}).on("line", async line => {
  const request = decode(line);
  console.log(encode({id: request.id, ...outcome(await serve(request).catch(error => error))}));
});

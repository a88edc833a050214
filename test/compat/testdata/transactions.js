// Sends transactions with each JavaScript client. Arguments: a loopback port, and a prefix for keys.
import { deepStrictEqual as expect } from "node:assert";
import { promisify } from "node:util";
import Redis6 from "ioredis";
import Redis4 from "ioredis4";
import redis3 from "redis3";
import * as redis4 from "redis4";
import * as redis6 from "redis";

const [port, p] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;

/** @param {() => Promise<unknown>} transact @param {(...args: string[]) => Promise<unknown>} call */
async function check(transact, call) {
  await call("MSET", p + "a", "A", p + "b", "B");
  for (let i = 0; i < 5; i++) {
    expect(await transact(), ["A", 1]);
    expect([await call("GET", p + "b"), await call("DEL", p + "n")], ["B", 1]);
  }
  expect(await call("MULTI"), "OK");
  expect(await call("GET", p + "a"), "QUEUED");
  expect(await call("DISCARD"), "OK");
  await call("QUIT");
}

const fill = (tx) => tx.get(p + "a").incr(p + "n");

for (const Redis of [Redis4, Redis6]) {
  const r = new Redis(url);
  await check(async () => (await fill(r.multi()).exec()).map(([error, value]) => error ?? value), (...args) => r.call(...args));
  r.disconnect();
}
for (const { createClient } of [redis4, redis6]) {
  const r = await createClient({ url }).connect();
  await check(() => fill(r.multi()).exec(), (...args) => (args[0] === "QUIT" ? r.quit() : r.sendCommand(args)));
}
const r = redis3.createClient(url);
const call = promisify(r.sendCommand).bind(r);
await check(
  () => new Promise((resolve, reject) => fill(r.multi()).exec((error, values) => (error ? reject(error) : resolve(values)))),
  (name, ...args) => (name === "QUIT" ? Promise.resolve(r.quit()) : call(name, args)),
);
console.log("done");

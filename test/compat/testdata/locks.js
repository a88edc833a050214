// Uses redlock and rate-limiter-flexible. Arguments: a loopback port, and a prefix for keys.
import { deepStrictEqual as expect, rejects } from "node:assert";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient } from "redis";
import Redlock from "redlock";

const [port, p] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;
const [r, nodeRedis] = [new Redis(url), await createClient({ url }).connect()];

const locks = new Redlock([r]);
const lock = await locks.lock([p + "a", p + "b"], 60_000);
await rejects(new Redlock([r], { retryCount: 0 }).lock(p + "b", 60_000), Redlock.LockError);
await lock.extend(120_000);
expect((await r.ttl(p + "b")) > 100, true);
await lock.unlock();
expect(await r.exists(p + "a", p + "b"), 0);

for (const store of [{ storeClient: r }, { storeClient: nodeRedis, useRedisPackage: true }]) {
  const limiter = new RateLimiterRedis({ ...store, keyPrefix: p, points: 10, duration: 60 });
  const tries = await Promise.allSettled(Array.from({ length: 50 }, () => limiter.consume("ana")));
  expect(tries.filter((t) => t.status === "fulfilled").length, 10);
  expect(tries.filter((t) => t.reason?.msBeforeNext > 30_000).length, 40);
  expect((await limiter.get("ana")).consumedPoints, 50);
  expect(await limiter.delete("ana"), true);
}
r.disconnect();
await nodeRedis.quit();
console.log("done");

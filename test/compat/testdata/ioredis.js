// Uses ioredis as an app would. Arguments: a loopback port, and a prefix for keys.
import { deepStrictEqual as expect, ok, rejects } from "node:assert";
import { on } from "node:events";
import Redis from "ioredis";

const [port, p] = process.argv.slice(2);
const r = new Redis(Number(port), "127.0.0.1");

const bytes = Buffer.from([0, 13, 10, 255]);
expect(await r.get(p + "a"), null);
expect(await r.set(p + "a", bytes), "OK");
expect(await r.getBuffer(p + "a"), bytes);
expect(await r.set(p + "a", "x", "NX"), null);
expect(await r.set(p + "a", "x", "XX"), "OK");
expect(await r.set(p + "a", "y", "IFEQ", "x", "GET"), "x");
expect(await r.mset({ [p + "b"]: "2", [p + "c"]: "3" }), "OK");
expect(await r.mget(p + "a", p + "none", p + "b"), ["y", null, "2"]);
expect(await r.pipeline().incr(p + "b").decrby(p + "c", 5).exec(), [[null, 3], [null, -2]]);
await rejects(r.incr(p + "a"), /not an integer/);
expect(await r.del(p + "b", p + "none"), 1);
expect(await r.exists(p + "a", p + "b"), 1);

const keys = Array.from({ length: 300 }, (_, i) => `${p}scan:${i}`);
await Promise.all(keys.map((key) => r.set(key, "v")));
expect(new Set((await r.scanStream({ match: p + "scan:*" }).toArray()).flat()), new Set(keys));
ok((await r.dbsize()) > keys.length);

const key = p + "live";
const channel = "__keyspace@0__:" + key;
const pattern = channel.slice(0, -1) + "*";
const sub = r.duplicate();
const [exact, matched] = [on(sub, "message"), on(sub, "pmessage")];
expect([await sub.subscribe(channel), await sub.psubscribe(pattern)], [1, 2]);
for (const [name, ...args] of [["set", key, "1"], ["incrby", key, "2"], ["del", key]]) {
  await r.call(name, ...args);
  expect((await exact.next()).value, [channel, name]);
  expect((await matched.next()).value, [pattern, channel, name]);
}
expect([await sub.unsubscribe(), await sub.punsubscribe()], [1, 0]);
expect(await sub.get(p + "a"), "y");

await Promise.all([r.quit(), sub.quit()]);
console.log("done");

// Uses node-redis as an app would. Arguments: a loopback port, and a prefix for keys.
import { deepStrictEqual as expect, ok, rejects } from "node:assert";
import { EventEmitter, on } from "node:events";
import { createClient } from "redis";

const [port, p] = process.argv.slice(2);
const r = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();

expect(await r.get(p + "a"), null);
expect(await r.set(p + "a", "é\r\n"), "OK");
expect(await r.set(p + "a", "x", { condition: "NX" }), null);
expect(await r.set(p + "a", "x", { condition: "XX", GET: true }), "é\r\n");
expect(await r.set(p + "a", "y", { condition: "IFEQ", matchValue: "x" }), "OK");
expect(await r.mSet({ [p + "b"]: "2", [p + "c"]: "3" }), "OK");
expect(await r.mGet([p + "a", p + "none", p + "b"]), ["y", null, "2"]);
expect(await Promise.all([r.incr(p + "b"), r.decrBy(p + "c", 5)]), [3, -2]);
await rejects(r.incr(p + "a"), /not an integer/);
expect(await r.del([p + "b", p + "none"]), 1);
expect(await r.exists([p + "a", p + "b"]), 1);
expect(await r.multi().incr(p + "c").get(p + "c").execAsPipeline(), [-1, "-1"]);

const keys = Array.from({ length: 300 }, (_, i) => `${p}scan:${i}`);
await Promise.all(keys.map((key) => r.set(key, "v")));
/** @type {string[]} */
const found = [];
for await (const page of r.scanIterator({ MATCH: p + "scan:*" })) found.push(...page);
expect(new Set(found), new Set(keys));
ok((await r.dbSize()) > keys.length);

const key = p + "live";
const channel = "__keyspace@0__:" + key;
const sub = await r.duplicate().connect();
const inbox = new EventEmitter();
const streams = [on(inbox, "exact"), on(inbox, "pattern")];
await sub.subscribe(channel, (event, from) => inbox.emit("exact", from, event));
await sub.pSubscribe(channel.slice(0, -1) + "*", (event, from) => inbox.emit("pattern", from, event));
for (const write of [["set", key, "1"], ["incrby", key, "2"], ["del", key]]) {
  await r.sendCommand(write);
  for (const stream of streams) expect((await stream.next()).value, [channel, write[0]]);
}
await sub.unsubscribe();
await sub.pUnsubscribe();
expect(await sub.get(p + "a"), "y");

await Promise.all([r.close(), sub.close()]);
console.log("done");

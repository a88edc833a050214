// Keeps express-session's logins in connect-redis, at its defaults. Arguments: a loopback port, and a prefix for keys.
import { deepStrictEqual as expect } from "node:assert";
import { once } from "node:events";
import { createServer } from "node:http";
import { RedisStore } from "connect-redis";
import session from "express-session";
import { createClient } from "redis";

const [port, prefix] = process.argv.slice(2);
const client = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
const store = new RedisStore({ client, prefix });
const sessions = session({ store, secret: "test", resave: false, saveUninitialized: false });
const server = createServer((request, response) =>
  sessions(request, response, () => {
    if (request.url === "/logout") return request.session.destroy(() => response.end());
    if (request.url === "/login") request.session.user = "ana";
    response.end(request.session.user ?? "nobody");
  }),
);
await once(server.listen(0, "127.0.0.1"), "listening");
const visit = (path, cookie = "") => fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });

const login = await visit("/login");
await login.text();
const [cookie] = login.headers.get("set-cookie").split(";");
expect(await (await visit("/", cookie)).text(), "ana");
const [id] = await store.ids();
expect([await store.length(), (await store.all())[0].user, (await client.ttl(prefix + id)) > 86000], [1, "ana", true]);
await (await visit("/logout", cookie)).text();
expect(await (await visit("/", cookie)).text(), "nobody");
await (await visit("/login")).text();
await store.clear();
expect(await store.length(), 0);

server.close();
await client.quit();
console.log("done");

"""Uses Django's cache and sessions at their defaults. Arguments: a loopback port, and a prefix for keys."""

import sys
import time

import redis
from django.conf import settings
from django.contrib.sessions.backends.cache import SessionStore
from django.core.cache import cache

port, prefix = sys.argv[1:]
rules = ["reset", "on", ">test", f"~{prefix}*", "+@all", "+flushdb"]  # clear() needs the last
redis.Redis("127.0.0.1", int(port)).execute_command("ACL", "SETUSER", "django", *rules)
backend = "django.core.cache.backends.redis.RedisCache"
settings.configure(
    SECRET_KEY="test",
    CACHES={"default": {"BACKEND": backend, "LOCATION": f"redis://django:test@127.0.0.1:{port}", "KEY_PREFIX": prefix}},
)

cache.set("ward", {"beds": 12})
assert cache.get("ward") == {"beds": 12}
assert (cache.add("ward", 1), cache.add("count", 1), cache.incr("count", 4), cache.decr("count")) == (False, True, 5, 4)
assert cache.get_or_set("lead", "Ana") == "Ana"
assert (cache.touch("lead", None), cache.touch("lead", 60), cache.touch("none")) == (True, True, False)
cache.set_many({"a": 1, "b": [2]}, timeout=2)
assert cache.get_many(["a", "b", "none"]) == {"a": 1, "b": [2]}
cache.delete_many(["ward", "count"])
assert (cache.has_key("ward"), cache.delete("lead"), cache.delete("lead")) == (False, True, False)

login = SessionStore()
login["user"] = "ana"
login.save()
first = login.session_key
login.cycle_key()
second = login.session_key
assert (SessionStore(first).get("user"), SessionStore(second).get("user")) == (None, "ana")
login.set_expiry(1)
login.save()

time.sleep(2.1)
assert (cache.get_many(["a", "b"]), SessionStore(second).get("user")) == ({}, None)
cache.set("last", 1)
assert cache.clear() and not cache.has_key("last")
print("done")

package main

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// A feature is one row of the table. Add one for each new feature of the product.
type feature struct {
	name string
	pace
	data *dataset // or nil
	// Each call of op is one operation, unless the feature has a worker of its own.
	op     func(c *caller)
	worker func(e *entrance) (worker, error)
}

// A pace is so many connections that each send so many operations at once.
type pace struct {
	clients, depth int
	writes         bool
}

var (
	reads, heavyReads   = pace{16, 16, false}, pace{8, 1, false}
	writes, heavyWrites = pace{32, 16, true}, pace{16, 1, true}
	someWrites          = pace{16, 4, true}

	anyCount = between(0, math.MaxInt)
	unused   atomic.Int64
)

// fresh is a number that no dataset or operation has used.
func fresh() int { return 10_000_000 + int(unused.Add(1)) }

// features takes the size of the large inputs.
func features(size int) []feature {
	small := min(size, 1000)
	all := slices.Concat(stringFeatures(size), objectFeatures(min(size, 10_000)), wholeFeatures(small), pastFeatures(size), hostFeatures(size))
	for _, size := range slices.Compact([]int{small, size}) {
		all = slices.Concat(all, memberFeatures(size), rankFeatures(size), streamFeatures(size))
	}
	return all
}

func stringFeatures(size int) []feature {
	const large, few = 60_000, 200
	keys, middling, big := stringsOf("key:", size, 64), stringsOf("mid:", few, 4096), stringsOf("big:", few, large)
	get := func(prefix string, size, bytes int) func(*caller) {
		return func(c *caller) {
			i := rand.IntN(size)
			c.want(valueOf(i, bytes), "GET", named(prefix, i))
		}
	}
	set := func(prefix string, size, bytes int, options ...any) func(*caller) {
		return func(c *caller) {
			i := rand.IntN(size)
			c.want("OK", append([]any{"SET", named(prefix, i), valueOf(i, bytes)}, options...)...)
		}
	}
	return append([]feature{
		{name: "GET", pace: reads, data: keys, op: get("key:", size, 64)},
		{name: "GET, 4 KiB", pace: reads, data: middling, op: get("mid:", few, 4096)},
		{name: "GET, 60 KB", pace: heavyReads, data: big, op: get("big:", few, large)},
		{name: "STRLEN, 60 KB", pace: reads, data: big, op: func(c *caller) { c.want("60000", "STRLEN", named("big:", rand.IntN(few))) }},
		{name: "MGET of 100", pace: heavyReads, data: keys, op: func(c *caller) {
			args, values := []any{"MGET"}, make([]string, 100)
			for j := range values {
				i := rand.IntN(size)
				args, values[j] = append(args, named("key:", i)), valueOf(i, 64)
			}
			c.want(strings.Join(values, " "), args...)
		}},
		{name: "SCAN of 100", pace: heavyReads, data: keys, op: func(c *caller) {
			c.check(func(reply []byte) bool { // a page may be short
				cursor, page, _ := bytes.Cut(reply, []byte(" "))
				return string(cursor) != "0" && len(page) > 0
			}, "SCAN", 0, "COUNT", 100)
		}},
		{name: "SET", pace: writes, data: keys, op: set("key:", size, 64)},
		{name: "SET EX", pace: writes, op: set("timed:", size, 64, "EX", 3000)},
		{name: "SET, 4 KiB", pace: someWrites, data: middling, op: set("mid:", few, 4096)},
		{name: "SET, 60 KB", pace: heavyWrites, data: big, op: set("big:", few, large)},
		{name: "SETRANGE, 60 KB", pace: someWrites, data: big, op: func(c *caller) {
			i := rand.IntN(few)
			c.want("60000", "SETRANGE", named("big:", i), 50_000, valueOf(i, large)[50_000:][:8])
		}},
		{name: "EXPIRE, 60 KB", pace: someWrites, data: big, op: func(c *caller) { c.want("1", "EXPIRE", named("big:", rand.IntN(few)), 3000) }},
		{name: "INCR", pace: writes, op: func(c *caller) { c.check(between(1, math.MaxInt), "INCR", named("count:", rand.IntN(size))) }},
		{name: "EVAL_RO of a GET", pace: reads, data: keys, op: func(c *caller) {
			i := rand.IntN(size)
			c.want(valueOf(i, 64), "EVAL_RO", `return redis.call('GET', KEYS[1])`, 1, named("key:", i))
		}},
	}, otherWays(keys)...)
}

// objectFeatures work on many hashes of ten fields.
func objectFeatures(size int) []feature {
	set := func(c *caller, i int) {
		args := []any{"HSET", named("object:", i)}
		for field := range 10 {
			args = append(args, member(field), valueOf(i+field, 16))
		}
		c.check(between(0, 10), args...)
	}
	objects := &dataset{size: size, add: set}
	return []feature{
		{name: "HGETALL of 10", pace: reads, data: objects, op: func(c *caller) {
			i := rand.IntN(size)
			c.want(listed(0, 10, func(field int) string { return member(field) + " " + valueOf(i+field, 16) }), "HGETALL", named("object:", i))
		}},
		{name: "HSET of 10", pace: writes, data: objects, op: func(c *caller) { set(c, rand.IntN(size)) }},
		{name: "HINCRBY", pace: writes, op: func(c *caller) {
			c.check(between(1, math.MaxInt), "HINCRBY", named("counts:", rand.IntN(size)), member(rand.IntN(10)), 1)
		}},
	}
}

func hashOf(key string, size int) *dataset {
	return membersOf(size, "HSET", key, func(i int) []any { return []any{member(i), valueOf(i, 16)} })
}

func setOf(key string, size int) *dataset {
	return membersOf(size, "SADD", key, func(i int) []any { return []any{member(i)} })
}

func rankedOf(key string, size int) *dataset {
	return membersOf(size, "ZADD", key, func(i int) []any { return []any{i, member(i)} })
}

func listOf(key string, size int) *dataset {
	return membersOf(size, "RPUSH", key, func(i int) []any { return []any{member(i)} })
}

func withScore(i int) string { return member(i) + " " + strconv.Itoa(i) }

// wholeFeatures read all of a collection.
func wholeFeatures(size int) []feature {
	of, all := fmt.Sprint(" of ", size), listed(0, size, withScore)
	return []feature{
		{name: "HGETALL" + of, pace: heavyReads, data: hashOf("whole:hash", size), op: func(c *caller) { c.check(items(2*size, "m"), "HGETALL", "whole:hash") }},
		{name: "SMEMBERS" + of, pace: heavyReads, data: setOf("whole:set", size), op: func(c *caller) { c.check(items(size, "m"), "SMEMBERS", "whole:set") }},
		{name: "ZRANGE" + of, pace: heavyReads, data: rankedOf("whole:ranked", size), op: func(c *caller) { c.want(all, "ZRANGE", "whole:ranked", 0, -1, "WITHSCORES") }},
	}
}

func memberFeatures(size int) []feature {
	in := fmt.Sprint(", in ", size)
	hash, set, pool, list, queue := named("hash:", size), named("set:", size), named("pool:", size), named("list:", size), named("queue:", size)
	fields := hashOf(hash, size)
	return []feature{
		{name: "HGET" + in, pace: reads, data: fields, op: func(c *caller) {
			i := rand.IntN(size)
			c.want(valueOf(i, 16), "HGET", hash, member(i))
		}},
		{name: "HSET" + in, pace: writes, data: fields, op: func(c *caller) {
			i := rand.IntN(size)
			c.want("0", "HSET", hash, member(i), valueOf(i, 16))
		}},
		{name: "SISMEMBER" + in, pace: reads, data: setOf(set, size), op: func(c *caller) { c.want("1", "SISMEMBER", set, member(rand.IntN(size))) }},
		{name: "SADD and SPOP" + in, pace: someWrites, data: setOf(pool, size), op: func(c *caller) {
			c.want("1", "SADD", pool, member(fresh()))
			c.check(items(1, "m"), "SPOP", pool)
		}},
		{name: "LRANGE of 10" + in, pace: reads, data: listOf(list, size), op: func(c *caller) {
			i := rand.IntN(size - 10)
			c.want(listed(i, 10, member), "LRANGE", list, i, i+9)
		}},
		{name: "RPUSH and LPOP" + in, pace: someWrites, data: listOf(queue, size), op: func(c *caller) {
			c.check(between(1, math.MaxInt), "RPUSH", queue, member(fresh()))
			c.check(items(1, "m"), "LPOP", queue)
		}},
	}
}

func rankFeatures(size int) []feature {
	in := fmt.Sprint(", in ", size)
	board, scores, places := named("board:", size), named("scores:", size), named("places:", size)
	fixed, moving := rankedOf(board, size), rankedOf(scores, size)
	// The places lie on a meridian, 11 m apart.
	at := func(i int) string { return strconv.FormatFloat(float64(i)/10_000-50, 'f', 4, 64) }
	mapped := membersOf(size, "GEOADD", places, func(i int) []any { return []any{10, at(i), member(i)} })
	return []feature{
		{name: "ZRANK" + in, pace: reads, data: fixed, op: func(c *caller) {
			i := rand.IntN(size)
			c.want(strconv.Itoa(i), "ZRANK", board, member(i))
		}},
		{name: "ZRANGE of 10" + in, pace: reads, data: fixed, op: func(c *caller) {
			i := rand.IntN(size - 10)
			c.want(listed(i, 10, withScore), "ZRANGE", board, i, i+9, "WITHSCORES")
		}},
		{name: "ZADD" + in, pace: writes, data: moving, op: func(c *caller) { c.check(between(0, 1), "ZADD", scores, rand.IntN(size), member(rand.IntN(size))) }},
		{name: "One pipeline of ZINCRBY and ZCARD" + in, pace: pace{1, 16, true}, data: rankedOf(named("votes:", size), size), op: func(c *caller) {
			c.check(between(1, math.MaxInt), "ZINCRBY", named("votes:", size), 1, member(rand.IntN(size)))
			c.want(strconv.Itoa(size), "ZCARD", named("votes:", size))
		}},
		{name: "ZADD and ZPOPMIN" + in, pace: someWrites, data: moving, op: func(c *caller) {
			i := fresh()
			c.want("1", "ZADD", scores, i, member(i))
			c.check(items(2, "m"), "ZPOPMIN", scores)
		}},
		{name: "GEOADD" + in, pace: writes, op: func(c *caller) {
			c.check(between(0, 1), "GEOADD", named("teams:", size), 10, at(rand.IntN(size)), member(rand.IntN(size)))
		}},
		{name: "GEOSEARCH of 19" + in, pace: heavyReads, data: mapped, op: func(c *caller) {
			i := 10 + rand.IntN(size-20)
			c.check(items(19, member(i)), "GEOSEARCH", places, "FROMLONLAT", 10, at(i), "BYRADIUS", 105, "m", "ASC")
		}},
	}
}

func streamFeatures(size int) []feature {
	in := fmt.Sprint(", in ", size)
	log, capped, jobs := named("log:", size), named("capped:", size), named("jobs:", size)
	entries, grouped := entriesOf(log, size), entriesOf(jobs, size)
	grouped.then = func(c *caller) { c.want("OK", "XGROUP", "CREATE", jobs, "g", 0) }
	return []feature{
		{name: "XRANGE of 100" + in, pace: heavyReads, data: entries, op: func(c *caller) { c.check(items(300, "1"), "XRANGE", log, "-", "+", "COUNT", 100) }},
		{name: "XADD" + in, pace: writes, data: entries, op: func(c *caller) { addEntry(c, log) }},
		{name: "XADD MAXLEN ~" + in, pace: writes, data: entriesOf(capped, size), op: func(c *caller) { addEntry(c, capped, "MAXLEN", "~", size) }},
		{name: "A group's add, read and ack of 10" + in, pace: pace{8, 1, true}, data: grouped, op: func(c *caller) {
			for range 10 {
				addEntry(c, jobs)
			}
			if c.check(items(31, jobs), "XREADGROUP", "GROUP", "g", member(rand.IntN(16)), "COUNT", 10, "STREAMS", jobs, ">"); !c.flush() {
				return
			}
			ack := []any{"XACK", jobs, "g"}
			for entry := range slices.Chunk(strings.Fields(string(c.reply))[1:], 3) {
				ack = append(ack, entry[0])
			}
			c.want("10", ack...)
		}},
	}
}

// pastFeatures would be slow if their cost grew with what they do not read.
func pastFeatures(size int) []feature {
	const left = 10
	deleted := &dataset{size: size, add: func(c *caller, i int) {
		if c.want("OK", "SET", named("gone:", i), 1); i >= left {
			c.want("1", "DEL", named("gone:", i))
		}
	}}
	emptied := &dataset{size: size, add: func(c *caller, i int) {
		if c.want("1", "HSET", "emptied", member(i), 1); i >= left {
			c.want("1", "HDEL", "emptied", member(i))
		}
	}}
	pending := entriesOf("pending", size)
	pending.then = func(c *caller) {
		c.want("OK", "XGROUP", "CREATE", "pending", "g", 0)
		for given := 0; given < size && c.flush(); given += 500 {
			c.check(items(1+3*min(500, size-given), "pending"), "XREADGROUP", "GROUP", "g", "busy", "COUNT", 500, "STREAMS", "pending", ">")
		}
	}
	return []feature{
		{name: fmt.Sprint("KEYS of 10, beside ", size, " deleted"), pace: heavyReads, data: deleted, op: func(c *caller) { c.check(items(left, "gone:0000000"), "KEYS", "gone:*") }},
		{name: fmt.Sprint("HGETALL of 10, beside ", size, " deleted"), pace: reads, data: emptied, op: func(c *caller) { c.check(items(2*left, "m0000000"), "HGETALL", "emptied") }},
		{name: fmt.Sprint("XPENDING, of ", size), pace: heavyReads, data: pending, op: func(c *caller) { c.check(items(5, fmt.Sprint(size, " ")), "XPENDING", "pending", "g") }},
		{name: fmt.Sprint("XREADGROUP 0, beside ", size, " pending"), pace: someWrites, data: pending, op: func(c *caller) {
			c.want("pending", "XREADGROUP", "GROUP", "g", "idle", "COUNT", 10, "STREAMS", "pending", 0)
		}},
	}
}

// hostFeatures are transactions, scripts, and what Valkey needs those for.
func hostFeatures(size int) []feature {
	const (
		limit     = `local n = redis.call('INCR', KEYS[1]) if n == 1 then redis.call('PEXPIRE', KEYS[1], 100) end return n`
		hashLimit = `local n = redis.call('HINCRBY', KEYS[1], 'n', 1) if n == 1 then redis.call('PEXPIRE', KEYS[1], 100) end return n`
		loop      = `local sum = 0 for i = 1, 10000 do sum = sum + i % 7 end redis.call('SET', KEYS[1], sum) return sum`
		take      = `if tonumber(redis.call('GET', KEYS[1])) < 1 then return -1 end return redis.call('DECR', KEYS[1])`
	)
	script := func(source, prefix string, keys int, isRight check) func(*caller) {
		name := fmt.Sprintf("%x", sha1.Sum([]byte(source)))
		return func(c *caller) {
			if !c.scripts[name] { // each node has its own
				c.want(name, "SCRIPT", "LOAD", source)
				c.scripts[name] = true
			}
			c.check(isRight, "EVALSHA", name, 1, named(prefix, rand.IntN(keys)))
		}
	}
	inTransaction := func(c *caller, isRight check, commands ...[]any) {
		c.want("OK", "MULTI")
		for _, command := range commands {
			c.want("QUEUED", command...)
		}
		c.check(isRight, "EXEC")
	}
	counted, takeByScript := between(1, math.MaxInt), script(take, "stock:", 100, anyCount)
	stocks := &dataset{size: 100, add: func(c *caller, i int) {
		if c.valkey {
			c.want("OK", "SET", named("stock:", i), 1_000_000_000)
		} else {
			c.check(items(1, ""), "ATOLL.STOCK", named("stock:", i), "", 1_000_000_000)
		}
	}}
	return []feature{
		{name: "MULTI of 2 increments", pace: writes, op: func(c *caller) {
			inTransaction(c, items(2, "-"), []any{"DECR", named("from:", rand.IntN(size))}, []any{"INCR", named("to:", rand.IntN(size))})
		}},
		{name: "WATCH, GET and SET", pace: pace{64, 1, true}, op: func(c *caller) {
			key := named("watched:", fresh())
			c.want("OK", "WATCH", key)
			if c.want("nil", "GET", key); c.flush() {
				inTransaction(c, items(1, "OK"), []any{"SET", key, valueOf(0, 64)})
			}
		}},
		{name: "A sliding window in MULTI", pace: writes, op: func(c *caller) {
			key, now := named("window:", rand.IntN(100)), fresh()
			inTransaction(c, items(3, ""), []any{"ZREMRANGEBYSCORE", key, 0, now - 10_000}, []any{"ZADD", key, now, member(now)}, []any{"ZCARD", key})
		}},
		{name: "Lua, 300 limiters of 100 ms", pace: writes, op: script(limit, "limit:", 300, counted)},
		{name: "Lua, 300 hash limiters of 100 ms", pace: writes, op: script(hashLimit, "limits:", 300, counted)},
		{name: "Lua, a loop of 10,000", pace: heavyWrites, op: script(loop, "sum:", size, between(29998, 29998))},
		{name: "ATOLL.TAKE, against a script", pace: writes, data: stocks, op: func(c *caller) {
			if c.valkey {
				takeByScript(c)
			} else {
				c.check(anyCount, "ATOLL.TAKE", named("stock:", rand.IntN(100)), 1)
			}
		}},
		{name: "ATOLL.ONCE, against MULTI", pace: writes, op: func(c *caller) {
			if id, key := named("id-", fresh()), named("once:", rand.IntN(size)); c.valkey {
				inTransaction(c, items(2, "OK"), []any{"SET", id, 1, "NX", "EX", 600}, []any{"INCR", key})
			} else {
				c.check(counted, "ATOLL.ONCE", id, "INCR", key)
			}
		}},
	}
}

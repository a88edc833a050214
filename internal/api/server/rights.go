package server

import (
	"slices"
	"strings"
	"sync"

	"atoll/internal/data/record"
	"atoll/internal/data/users"
)

const (
	errNoKey     = "NOPERM No permissions to access a key"
	errNoChannel = "NOPERM No permissions to access a channel"
	// NOPERM would say that nothing was written.
	errWithheld = "UNCERTAIN " + resentID + " the user has lost the right to this write's answer"
)

// groups lists the commands of each category, as Redis has them. A read or a write is also in @read or @write, and
// any that is not @fast is @slow. A group with no @ is a command whose rules hold for Atoll's forms of it too.
var groups = map[string]string{
	"@string": `get mget set mset setex psetex getex setnx getset getdel append strlen getrange substr setrange msetnx msetex lcs delifeq
		incr decr incrby decrby incrbyfloat atoll.get atoll.peek atoll.setif`,
	"@keyspace": `del unlink exists touch type scan keys randomkey dbsize rename renamenx copy flushdb flushall persist ttl pttl
		expire pexpire expireat pexpireat expiretime pexpiretime atoll.delif atoll.conflicted atoll.written`,
	"@hash":        namesOf(hashCommands),
	"@set":         namesOf(setCommands),
	"@sortedset":   namesOf(sortedSetCommands),
	"@list":        namesOf(listCommands),
	"@geo":         namesOf(geoCommands),
	"@stream":      namesOf(streamCommands),
	"@blocking":    "xread xreadgroup blpop brpop blmpop blmove brpoplpush bzpopmin bzpopmax bzmpop",
	"@read":        "atoll.watch atoll.status atoll.mesh atoll.clock atoll.hides",
	"@write":       "flushdb flushall georadius georadiusbymember",
	"@pubsub":      "subscribe psubscribe ssubscribe unsubscribe punsubscribe sunsubscribe publish spublish pubsub",
	"@connection":  "hello auth reset quit ping echo select client command readonly readwrite",
	"@transaction": "multi exec discard watch unwatch atoll.exec",
	"@scripting":   namesOf(scriptCommands),
	"@admin":       adminCommands,
	"@dangerous":   adminCommands + " keys flushdb flushall info",
	"@fast": `get mget getex setnx getset getdel append strlen incr decr incrby decrby incrbyfloat delifeq unlink exists touch type dbsize renamenx persist ttl pttl
		expire pexpire expireat pexpireat expiretime pexpiretime hello auth reset quit ping echo time select publish spublish multi discard watch unwatch atoll.get atoll.peek
		hset hmset hsetnx hdel hgetdel hincrby hincrbyfloat hget hmget hexists hstrlen hlen sadd srem smove spop scard sismember smismember
		zadd zincrby zrem zpopmin zpopmax zcard zscore zmscore zrank zrevrank zcount zlexcount xadd xlen xdel xack xclaim xautoclaim
		lpush rpush lpushx rpushx lpop rpop llen bzpopmin bzpopmax`,
	"get":            "atoll.get atoll.peek",
	"set":            "atoll.setif",
	"del":            "atoll.delif",
	"exec":           "atoll.exec",
	"atoll.snapshot": "atoll.hides",
}

func namesOf(commands []*command) (names string) {
	for _, cmd := range commands {
		names += cmd.name + " "
	}
	return names
}

const adminCommands = "config slowlog client|list client|kill atoll.forget atoll.carryout atoll.carryin atoll.reclaim acl|setuser acl|deluser acl|getuser acl|list acl|users acl|dryrun"

// subcommands have rights of their own.
var subcommands = map[string][]string{
	"acl":     {"setuser", "deluser", "getuser", "list", "users", "whoami", "cat", "genpass", "dryrun"},
	"config":  {"get", "set"},
	"client":  {"id", "getname", "setname", "setinfo", "info", "list", "kill"},
	"pubsub":  {"channels", "numsub", "numpat", "shardchannels", "shardnumsub"},
	"script":  {"load", "exists", "show", "flush", "kill"},
	"memory":  {"usage"},
	"slowlog": {"get", "len", "reset"},
	"xgroup":  {"create", "setid", "destroy", "createconsumer", "delconsumer", "help"},
	"xinfo":   {"stream", "groups", "consumers", "help"},
}

// everyones commands touch only their own session. The write inside an ATOLL.ONCE needs its own right.
var everyones = []string{"atoll.session", "atoll.receipt", "atoll.unwatch", "atoll.once"}

func (k *call) touchesOnlyItsConnection() bool {
	cmd, in := k.cmd, catalogue()[k.cmd.fullName(k.args)]
	return cmd.frames && cmd.kind != read || cmd == queuedReply || slices.Contains(everyones, cmd.name) && cmd.kind != write ||
		slices.Contains(in, "@connection") && !slices.Contains(in, "@admin")
}

// fullName is the name in the catalogue, which may have a subcommand's.
func (cmd *command) fullName(args [][]byte) string {
	if subs := subcommands[cmd.name]; len(subs) > 0 && named(args[1], subs...) {
		return cmd.name + "|" + strings.ToLower(string(args[1]))
	}
	return cmd.name
}

// catalogue is set in init, since it reads the table of commands, and ACL in that table reads it.
var catalogue func() users.Catalogue

// Catalogue gives the groups of each command.
func Catalogue() users.Catalogue { return catalogue() }

func init() {
	catalogue = sync.OnceValue(func() users.Catalogue {
		known := users.Catalogue{}
		for _, cmd := range commands {
			known[cmd.name] = cmd.groups()
			for _, sub := range subcommands[cmd.name] {
				full := cmd.name + "|" + sub
				known[full] = slices.Concat(known[cmd.name], listedIn(full), []string{cmd.name})
			}
		}
		return known
	})
}

func (cmd *command) groups() []string {
	in := listedIn(cmd.name)
	switch {
	case slices.Contains(in, "@transaction"), slices.Contains(in, "@scripting"), slices.Contains(in, "@write"):
	case cmd.kind == read || cmd.kind == peek || cmd.reply == shareList:
		in = append(in, "@read")
	case cmd.kind == write:
		in = append(in, "@write")
	}
	if !slices.Contains(in, "@fast") {
		in = append(in, "@slow")
	}
	return in
}

func listedIn(name string) (in []string) {
	for group, names := range groups {
		if slices.Contains(strings.Fields(names), name) {
			in = append(in, group)
		}
	}
	return in
}

// checkRights refuses k if the connection's user may not run it.
func (c *conn) checkRights(k *call) {
	if !c.authed {
		return
	}
	if !c.user.Unlimited || k.cmd.byName {
		k.refusal = refusalFor(c.user, k.cmd, k.args)
	}
	if k.refusal == "" && k.query != nil && !slices.Equal(k.user.Reads, c.user.Reads) { // its query and its pages so far are for other keys
		k.refusal = "STALE the user's keys have changed since this command began"
	}
}

// refusalNow checks a command again that has waited out of the pipeline's sight, or has been started by it.
func (c *conn) refusalNow(k *call) string {
	inDoubt := c.server.doubt(c.user.Name, c.server.backend.Now(), k.cmd.name == "acl") == users.Waiting
	if refusal := c.refusalAsKnown(k); refusal != "" || !inDoubt {
		return refusal
	}
	return "TRYAGAIN " + notReady
}

// refusalAsKnown is refusalNow by the table that the node has.
func (c *conn) refusalAsKnown(k *call) string {
	switch c.followRoster(); {
	case !c.authed:
		return errNoAuth
	case k.tx != nil:
		return refusalOfAny(c.user, k.tx.commands)
	}
	return refusalFor(c.user, k.cmd, k.args)
}

// running is the call of a command that has been given args.
func running(args [][]byte) *call { return &call{cmd: find(args[0]), args: args} }

// withholds reports whether the answer of a saved write would show what its user has lost the right to since it started.
func (c *conn) withholds(k *call, ops []record.Op) bool {
	c.followRoster()
	return (!c.authed || c.user != k.user) && c.refusalAsKnown(k) != "" && slices.ContainsFunc(ops, func(op record.Op) bool { return op.Kind != record.Guard && !isBlind(op) })
}

func noRightTo(u *users.User, name string) string {
	return "NOPERM User " + u.Name + " has no permissions to run the '" + name + "' command"
}

func refusalFor(u *users.User, cmd *command, args [][]byte) string {
	if refusal := refusalOfAny(u, cmd.parts); refusal != "" {
		return refusal
	}
	name := cmd.fullName(args)
	if does := standsFor[name]; does != nil && u.MayRun(name) {
		if refusal := refusalThrough(u, name, does(args)...); refusal != "" {
			return refusal
		}
	}
	switch {
	case name == "atoll.once":
		if inner, refusal := lookup(args[2:]); refusal == "" && inner != cmd {
			return refusalFor(u, inner, args[2:])
		}
	case cmd.open || slices.Contains(everyones, name):
	case !u.MayRun(name):
		return noRightTo(u, name)
	case name == "atoll.carryout" && !u.ReadsAll(), name == "atoll.carryin" && !u.WritesAll():
		return errNoKey
	case cmd.listens:
		if slices.ContainsFunc(args[1:], func(channel []byte) bool {
			return string(channel) != statusChannel && !u.MayListen(channel, isPattern(args[0])) // any subscriber may know that its node is stale
		}) {
			return errNoChannel
		}
	case name == "publish" || name == "spublish":
		if !u.MayListen(args[1], false) {
			return errNoChannel
		}
	case len(cmd.parts) > 0: // each has been judged
	case cmd.kind == write && cmd.ops != nil:
		if slices.Contains(showsNoValue, name) {
			if !u.Writable.Match(args[1]) {
				return errNoKey
			}
		} else if ops, _ := cmd.ops(nil, args); slices.ContainsFunc(ops, func(op record.Op) bool { return !mayApply(u, op) }) {
			return errNoKey // one that has no ops is refused for that
		}
	case name != "atoll.release" && !cmd.whole: // these name no key
		if slices.ContainsFunc(cmd.keysOf(args), func(key []byte) bool { return !u.Readable.Match(key) }) {
			return errNoKey
		}
	}
	return ""
}

func refusalOfAny(u *users.User, commands []queued) string {
	for _, q := range commands {
		if refusal := refusalFor(u, q.cmd, q.args); refusal != "" {
			return refusal
		}
	}
	return ""
}

// showsNoValue are writes of one key whose ops read it, but whose answers are only counts.
var showsNoValue = strings.Fields("append setrange lpushx rpushx linsert lset lrem ltrim xtrim xdel xack zremrangebyrank zremrangebyscore zremrangebylex")

// mayApply follows Redis: a write whose answer tells of the old value needs the right to read too.
func mayApply(u *users.User, op record.Op) bool {
	switch op.Key = record.Owner(op.Key); {
	case op.Kind == record.Ask, op.Kind == record.Script: // its key is an ID, or has an op of its own
		return true
	case op.Kind == record.Read, op.Kind == record.Select, op.Kind == record.ListShares, op.Kind == record.Require && op.Cond != record.IfAbsent: // as for the source of a copy
		return u.Readable.Match(op.Key)
	case op.Kind == record.Copy:
		return u.Readable.Match(op.Match) && u.Writable.Match(op.Key)
	}
	return u.Writable.Match(op.Key) && (isBlind(op) || u.Readable.Match(op.Key))
}

// isBlind reports whether op's answer tells nothing of the old value.
func isBlind(op record.Op) bool {
	return slices.Contains([]record.Kind{record.Set, record.Del, record.Expire, record.Fill, record.Require, record.Open, record.SetScore, record.Gather, record.AddEntry, record.Push}, op.Kind) &&
		!op.WantOld && op.Cond != record.IfEqual
}

// mayGoOnListening reports whether u could begin the connection's watch or subscriptions.
func (c *conn) mayGoOnListening(u *users.User) bool {
	if c.subscriptions == nil { // a watch has sent the values of the keys that it could read at its start
		return c.watcher == nil || refusalFor(u, byName["atoll.watch"], [][]byte{nil, nil}) == "" && slices.Equal(u.Reads, c.user.Reads)
	}
	for _, command := range []string{"subscribe", "psubscribe", "ssubscribe"} {
		for name := range c.subscriptions.of([]byte(command)) {
			if refusalFor(u, byName[command], [][]byte{[]byte(command), []byte(name)}) != "" {
				return false
			}
		}
	}
	return true
}

// hides reports whether the connection must not learn of a key.
func (c *conn) hides(key []byte) bool { return !c.user.ReadsAll() && !c.user.Readable.Match(key) }

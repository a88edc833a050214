package server

import (
	"strings"

	"atoll/internal/data/record"
	"atoll/internal/data/users"
	"atoll/internal/storage/store"
)

// Atoll's own commands reach the same values as Redis's, so each also needs the right to a command of Redis that does as much.
// That is what makes -@hash keep a user from hashes. A grant of the own command by name counts as that right too.

// These read all of a value of each type, and write any.
var (
	readers = [record.Types]string{record.TypeString: "get", record.TypeHash: "hgetall", record.TypeSet: "smembers", record.TypeSortedSet: "zrange", record.TypeStream: "xrange", record.TypeList: "lrange"}
	writers = [record.Types]string{record.TypeString: "set", record.TypeHash: "hset", record.TypeSet: "sadd", record.TypeSortedSet: "zadd", record.TypeStream: "xadd", record.TypeList: "rpush"}
)

// standsFor has a row for every command of Atoll's own. It is nil if the command's own right is enough to start it.
var standsFor = map[string]func(args [][]byte) []string{
	"atoll.watch": like("get"), "atoll.shares": like("get"), "atoll.popped": like("lrange", "zrange"), "atoll.carryout": like(readers[:]...), "atoll.carryin": like(writers[:]...),
	"atoll.membersat": byNamedType(readers), "atoll.load": byNamedType(writers),

	"atoll.replace": like("set"), "atoll.fill": like("set"), "atoll.fillstock": like("set"),
	"atoll.setuntil": like("set"), "atoll.replaceuntil": like("set"), "atoll.filluntil": like("set"),
	"atoll.stock": like("incrby"), "atoll.put": like("incrby"), "atoll.take": like("decrby"),
	"atoll.reclaim": like("atoll.forget"), // both write off a node

	"atoll.restore": byVersion(2), "atoll.restoreif": byVersion(3), "atoll.restoreloser": byVersion(2),
	"atoll.dismiss": byVersion(2), "atoll.addconflict": byVersion(2),

	// These are judged by what they find; see refusalToShow.
	"atoll.conflicts": nil, "atoll.dump": nil, "atoll.dumpat": nil,
	// These have the rules of a command of Redis (see groups), or of the commands inside them.
	"atoll.get": nil, "atoll.peek": nil, "atoll.setif": nil, "atoll.delif": nil, "atoll.exec": nil, "atoll.once": nil,
	// These touch no value.
	"atoll.written": nil, "atoll.conflicted": nil, "atoll.snapshot": nil, "atoll.release": nil, "atoll.outcome": nil, "atoll.session": nil,
	"atoll.receipt": nil, "atoll.unwatch": nil, "atoll.status": nil, "atoll.mesh": nil, "atoll.clock": nil, "atoll.hides": nil, "atoll.forget": nil,
}

func like(names ...string) func([][]byte) []string { return func([][]byte) []string { return names } }

func byNamedType(of [record.Types]string) func([][]byte) []string {
	return func(args [][]byte) []string {
		t, _ := collectionType(args[2])
		return of[t : t+1]
	}
}

// byVersion is for a write whose argument at that place is the version of a conflict, which may be a member's.
func byVersion(place int) func([][]byte) []string {
	return func(args [][]byte) []string {
		_, t, _ := record.SplitMemberVersion(string(args[place]))
		return writers[t : t+1]
	}
}

// refusalThrough is for an own command that does what some others do.
func refusalThrough(u *users.User, own string, others ...string) string {
	for _, other := range others {
		if !u.MayDoThrough(other, own, catalogue()) {
			return noRightTo(u, other) + ", which '" + own + "' stands for here"
		}
	}
	return ""
}

// refusalToShow is for a command that shows a key's conflicts, and its value if that is a string.
func (c *conn) refusalToShow(command []byte, info store.Info) string {
	if c.user.Unlimited {
		return ""
	}
	var needs []string
	if info.Exists && info.Type == record.TypeString {
		needs = append(needs, readers[info.Type])
	}
	for _, loser := range info.Conflicts {
		_, t, _ := record.SplitMemberVersion(loser.Version)
		needs = append(needs, readers[t])
	}
	return refusalThrough(c.user, strings.ToLower(string(command)), needs...)
}

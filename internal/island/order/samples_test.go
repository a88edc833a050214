package order_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"atoll/internal/api/server"
	"atoll/internal/api/written"
	"atoll/internal/data/record"
)

// samples has every write of the command table, on the keys k and j. VERSION, LOSER and ENTRY stand for those of k.
var samples = lines(`
	SET k 7; SET k text; SET k 8 EX 500; SET k 9 NX; SET k 6 KEEPTTL; DEL k; UNLINK j k; MSET j 1 k 2; MSETNX j 3 k 4; MSETEX 2 j 5 k 6 EX 400
	SETEX k 300 1; PSETEX k 350000 2; SETNX k 3; GETSET k 4; GETDEL k; DELIFEQ k 40; APPEND k 1; SETRANGE k 0 9
	INCR k; DECR k; INCRBY k 5; DECRBY k 6; INCRBYFLOAT k 3
	EXPIRE k 9000; PEXPIRE k 320000; EXPIREAT k 7000; PEXPIREAT k 1; GETEX k EX 450; PERSIST k
	RENAME k j; RENAME j k; RENAMENX k i; COPY j k REPLACE
	ATOLL.SETIF k VERSION 11; ATOLL.DELIF k VERSION; ATOLL.RESTORE k LOSER; ATOLL.RESTOREIF k VERSION LOSER; ATOLL.RESTORELOSER k LOSER; ATOLL.DISMISS k LOSER
	ATOLL.REPLACE j 12 k 13; ATOLL.FILL j 14 k 15; ATOLL.SETUNTIL k 16 5000000; ATOLL.REPLACEUNTIL k 17 5000000; ATOLL.FILLUNTIL k 18 5000000
	ATOLL.ADDCONFLICT k 0000000000000001-0000000000000009-0000000000000001-0000000000000000 1970-01-01T00:00:00.001Z n1 v
	ATOLL.ONCE id MSET j 19 k 20; ATOLL.OUTCOME id; ATOLL.EXEC 2 INCR j 3 SET k 21; ATOLL.EXEC 2 INCR k 3 EXPIRE k 800
	HSET k a 5; HSET k c 6; HMSET k a 7 c 8; HSETNX k c 9; HDEL k a; HDEL k a b; HGETDEL k FIELDS 1 a; HINCRBY k a 10; HINCRBYFLOAT k c 20
	SADD k a; SADD k c; SREM k a; SREM k a b; SPOP k 9; SMOVE k j a; SMOVE j k c; SUNIONSTORE k k j; SINTERSTORE k j; SDIFFSTORE k j k
	ZADD k 3 a; ZADD k 4 a 0 c; ZINCRBY k 10 a; ZREM k a; ZREMRANGEBYRANK k 0 -1; ZREMRANGEBYSCORE k 0 1; ZREMRANGEBYLEX k - +
	ZPOPMIN k; ZPOPMAX k; ZMPOP 2 i k MIN; ZRANGESTORE k j 0 -1; ZUNIONSTORE k 2 k j; ZINTERSTORE k 1 j; ZDIFFSTORE k 2 j k
	BZPOPMIN i k 0; BZPOPMAX k 0; BZMPOP 0 1 k MIN COUNT 2
	LPUSH k l; RPUSH k r; LPUSHX k lx; RPUSHX k rx; LINSERT k AFTER a i; LSET k 0 s; LREM k 0 b; LTRIM k 1 -1; LPOP k; RPOP k 2; LMPOP 2 i k RIGHT
	LMOVE k j LEFT RIGHT; RPOPLPUSH j k; BLPOP k 0; BRPOP i k 0; BLMPOP 0 1 k LEFT; BLMOVE j k LEFT LEFT 0; BRPOPLPUSH k j 0; ATOLL.POPPED k
	GEOADD k 1 1 a; GEOSEARCHSTORE k j FROMLONLAT 0 0 BYRADIUS 30000 km; GEORADIUS j 0 0 30000 km STORE k; GEORADIUSBYMEMBER j c 30000 km STORE k
	ATOLL.LOAD k hash SET 0 a 30; ATOLL.LOAD k zset REPLACE 0 a 31; ATOLL.LOAD k set FILL 0 c x
	XADD k 5-* f v; XADD k MAXLEN 1 6-* f w; XDEL k ENTRY; XTRIM k MAXLEN 0; XACK k g ENTRY; XCLAIM k g bob 0 ENTRY; XAUTOCLAIM k g cat 0 0
	XGROUP CREATE k h 0 MKSTREAM; XGROUP DESTROY k g; XGROUP SETID k g 0; XGROUP DELCONSUMER k g ann; XREADGROUP GROUP g ann STREAMS k >
	EVAL redis.call('SET',KEYS[2],22) 2 j k; EVAL redis.pcall('HINCRBY',KEYS[1],'a',3) 1 k; EVAL redis.pcall('SREM',KEYS[1],'a') 1 k; EVAL redis.call('DEL',KEYS[1]) 1 k
	EVAL_RO return(1) 1 k; EVALSHA 0123456789012345678901234567890123456789 1 k; EVALSHA_RO 0123456789012345678901234567890123456789 1 k`)

// stockSamples need a mesh to run. They add up in any order, and no other write changes a stock.
var stockSamples = lines(`ATOLL.STOCK k a 5; ATOLL.TAKE k 1; ATOLL.PUT k 1; ATOLL.FILLSTOCK k a 5; ATOLL.SHARES k; ATOLL.RECLAIM k n1`)

func lines(text string) (commands []string) {
	for command := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' || r == '\n' }) {
		commands = append(commands, strings.TrimSpace(command))
	}
	return commands
}

func opsOf(t *testing.T, command string) []record.Op {
	ops, refusal := server.OpsOf(bytes.Fields([]byte(command))...)
	if refusal != "" {
		t.Fatalf("%s: %s", command, refusal)
	}
	return ops
}

func TestEveryWriteHasASample(t *testing.T) {
	for _, name := range server.WriteNames() {
		if !slices.ContainsFunc(slices.Concat(samples, stockSamples), func(sample string) bool { return strings.HasPrefix(sample, strings.ToUpper(name)+" ") }) {
			t.Errorf("%s has none", name)
		}
	}
}

func TestAClientTakesADeadlineThatMayHavePassedForADelete(t *testing.T) {
	for _, command := range lines("PEXPIREAT k 1; EXPIREAT k 7000; EXPIRE k -1; PEXPIRE k 0; GETEX k EXAT 1; GETEX k PXAT 1") {
		if _, retimed, overwritten := written.Keys(bytes.Fields([]byte(command))); len(retimed) != 0 || len(overwritten) != 1 {
			t.Errorf("%s retimes %q and overwrites %q", command, retimed, overwritten)
		}
	}
}

func TestAClientKnowsTheKeysOfEveryWrite(t *testing.T) {
	for _, sample := range slices.Concat(samples, stockSamples) {
		keys, retimed, overwritten := written.Keys(bytes.Fields([]byte(sample)))
		for _, op := range opsOf(t, strings.Replace(sample, "ENTRY", "1-1", 1)) {
			own := func(key []byte) bool { return bytes.Equal(key, record.Owner(op.Key)) }
			adds := op.Kind.Adds() || op.Kind.MovesStock()
			renews := op.Kind == record.Expire && slices.ContainsFunc(retimed, own)
			if op.Kind.ChangesValue() && (!slices.ContainsFunc(keys, own) || !adds && !renews && !slices.ContainsFunc(overwritten, own)) {
				t.Errorf("%s writes %q, but the client doubts %q and takes %q for overwritten", sample, op.Key, keys, overwritten)
			}
		}
	}
}

func TestTheResendGuardCoversEveryWriteThatDoesMoreIfItRunsTwice(t *testing.T) {
	for _, start := range append(slices.Collect(maps.Values(starts)), starts["stream"]+"; XADD k 4-* f d") {
		p := newPairs(t, start)
		for _, command := range append(p.writes(), "XREADGROUP GROUP g ann COUNT 1 NOACK STREAMS k >", "XREADGROUP GROUP g ann COUNT 1 BLOCK 0 NOACK STREAMS k >") {
			once, twice := p.inOrder(command), p.inOrder(command, command)
			renumbers := strings.HasPrefix(command, "XGROUP SETID") // which no app sees
			blocks := command[0] == 'B'                             // what its first attempt has popped goes back, or is in the other list
			if !maps.Equal(once, twice) && !renumbers && !blocks && !server.Unrepeatable(bytes.Fields([]byte(command))...) {
				t.Errorf("%s leaves %v, and then %v", command, once, twice)
			}
		}
	}
}

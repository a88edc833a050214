package compat

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

var entryIDs = regexp.MustCompile(`\$\d+\r\n(\d+)-\d+\r\n`)

func TestAnImportCopiesAValkey(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	binary, err := meshtest.Binary()
	must(t, err)
	source, p := startValkey(t), meshtest.Prefix(t)
	both := pair{dial(t, m.Addr(meshtest.Cache), 2), dial(t, source, 2)}
	fill := sentences(`SET ~s text PX 500000; SET ~empty ""; HSET ~h a 1 b ""; HSET ~aging a 1; HEXPIRE ~aging 5000 FIELDS 1 a; SADD ~e a b; ZADD ~z -inf a 0.1 b 1e300 c; RPUSH ~q b a b "";
		EXPIRE ~q 100000; XADD ~x 5-1 f 1; XADD ~x 5-2 f 2; XADD ~x 9-1 f 3; XADD ~x 10-0 f 4; EXPIRE ~x 100000; XGROUP CREATE ~x busy 0; XREADGROUP GROUP busy c COUNT 3 STREAMS ~x >;
		XACK ~x busy 5-1; XGROUP CREATE ~x idle 9-1; XADD ~drained MAXLEN 0 * f v; SET ~\x00 v`, p)
	for i := range 1200 {
		fill = append(fill, words(fmt.Sprintf("RPUSH ~long %d", i), p), words(fmt.Sprintf("XADD ~log %d-* n %d", 1+i/7, i), p), words(fmt.Sprintf("SET ~%d \xff", i), p))
	}
	large := strings.Repeat("x", 64<<10)
	both.valkey.pipeline(append(fill, []string{"SET", p + "largest", large}, []string{"SET", p + "large value", large + "x"}, []string{"SADD", p + "large member", "a", large},
		[]string{"XADD", p + "large entry", "*", "f", large}, []string{"SET", p + "large key" + large, "v"}, words("ACL SETUSER mover on >s@cret ~* +@read +info", "~"))...)

	run := func(address string, flags ...string) (string, error) {
		out, err := command(t, binary, append([]string{"import", address, "--resp", m.Addr(meshtest.Keeper)}, flags...)...).CombinedOutput()
		return string(out), err
	}
	compare := func(wrote string) {
		out, err := run("redis://mover:s%40cret@" + source)
		for _, want := range []string{wrote, "Skipped 4 keys", "atoll: the copy lacks 4 keys", `large value"`, `large member"`, `large entry"`, `large key`, `aging" differs`} {
			if err == nil || !strings.Contains(out, want) {
				t.Fatalf("the import ended with %v, and lacks %q: %s", err, want, out)
			}
		}
		both.atoll.pipeline(words("SET ~fence 1", p)) // the import is owed to later reads of this session
		both.agree(sentences(`MGET ~s ~empty ~0 ~1199 ~largest; HGETALL ~h; HGETALL ~aging; SMEMBERS ~e; ZRANGE ~z 0 -1 WITHSCORES; LRANGE ~q 0 -1; LRANGE ~long 0 -1; TTL ~h; XLEN ~drained; TYPE ~drained`, p)...)
		for _, read := range sentences("XRANGE ~x - +; XRANGE ~log - +", p) {
			expect(t, read[1], entryIDs.ReplaceAllString(both.atoll.pipeline(read)[0], "$1 "), entryIDs.ReplaceAllString(both.valkey.pipeline(read)[0], "$1 "))
		}
		for _, key := range []string{"s", "q", "x"} {
			var ttl [2]int
			for i, w := range []*wire{both.atoll, both.valkey} {
				_, _ = fmt.Sscanf(w.pipeline(words("TTL ~"+key, p))[0], ":%d", &ttl[i]) // it stays 0
			}
			expect(t, fmt.Sprint("the times to live ", ttl), ttl[0] > 0 && max(ttl[0]-ttl[1], ttl[1]-ttl[0]) < 30, true)
		}
	}
	compare("Wrote 1213 keys")
	for group, want := range map[string]int{"busy": 3, "idle": 1} {
		expect(t, "the entries of "+group, len(entryIDs.FindAllString(both.atoll.pipeline(words("XREADGROUP GROUP "+group+" c STREAMS ~x >", p))[0], -1)), want)
	}
	both.valkey.pipeline(sentences("LPOP ~q 3; HDEL ~h a; XDEL ~x 5-1", p)...)
	compare("Wrote 1213 keys")

	both.valkey.pipeline(words("LPUSH ~q new", p))
	if out, err := run("redis://"+source, "--keep-existing"); err == nil || !strings.Contains(out, "left the list") || !strings.Contains(out, "atoll: the copy lacks 4 keys") {
		t.Errorf("--keep-existing gave %v: %s", err, out)
	}
	expect(t, "the list that was kept", both.atoll.together(sentences("SET ~fence 2; LRANGE ~q 0 -1", p)...), "+OK\r\n*1\r\n$0\r\n\r\n")

	for address, want := range map[string]string{"redis://mover:wrong@" + source: "WRONGPASS", "redis://" + source + "/7": "DB index", "redis://a:b c@[": "give the server as"} {
		if out, err := run(address); err == nil || !strings.Contains(out, want) || strings.Contains(out, "wrong@") {
			t.Errorf("%s gave %v: %s", address, err, out)
		}
	}
}

func TestADryRunNamesTheKeysThatAnImportSkips(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	binary, err := meshtest.Binary()
	must(t, err)
	source, p := startValkey(t), meshtest.Prefix(t)
	atoll, valkey := dial(t, m.Addr(meshtest.Keeper), 2), dial(t, source, 2)
	run := func(flags ...string) (string, error) {
		out, err := command(t, binary, append([]string{"import", "valkey://" + source, "--resp", m.Addr(meshtest.Keeper)}, flags...)...).CombinedOutput()
		return string(out), err
	}

	const millennium = 1000 * 365 * 24 * 3600
	valkey.pipeline(sentences(fmt.Sprintf("SET ~s v EX %d; XADD ~x 5-1 f v; EXPIRE ~x %[1]d; SADD ~e a; PEXPIREAT ~e 9223372036854775807", millennium), p)...)
	valkey.pipeline(append(words("XADD ~x 6-1", p), strings.Fields(strings.Repeat("f v ", 509))...))
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		if out, err := run(flags...); err != nil || !strings.Contains(out, "3 keys") {
			t.Fatalf("%q gave %v: %s", flags, err, out)
		}
	}
	atoll.pipeline(words("SET ~late mine", p))
	for _, key := range []string{"s", "x", "e"} {
		var ttl int64
		_, _ = fmt.Sscanf(atoll.pipeline(words("TTL ~"+key, p))[0], ":%d", &ttl) // it stays 0
		expect(t, fmt.Sprint(key, " to live for a millennium, not ", ttl), ttl > millennium-3600 && (ttl < millennium+3600 || key == "e"), true)
	}

	wide := append(words("XADD ~wide *", p), strings.Fields(strings.Repeat("f v ", 8000))...)
	valkey.pipeline(append(sentences("XADD ~late 5-1 f v; XADD ~late 99999999999999-1 f v", p), wide, []string{"XADD", p + "large", "*", "f", strings.Repeat("x", 61<<10)},
		[]string{"XGROUP", "CREATE", p + "group", strings.Repeat("g", 2000), "0", "MKSTREAM"})...)
	for _, flags := range [][]string{{"--dry-run"}, nil} {
		out, err := run(flags...)
		for _, want := range []string{"3 keys", "4 keys", `late": `, `wide": `, `large": `, `group": `} {
			if err == nil || !strings.Contains(out, want) {
				t.Fatalf("%q gave %v, and lacks %q: %s", flags, err, want, out)
			}
		}
	}
	expect(t, "the key of a skipped stream", atoll.together(sentences("SET ~fence 1; GET ~late", p)...), "+OK\r\n$4\r\nmine\r\n")
}

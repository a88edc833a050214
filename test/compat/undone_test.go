package compat

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

// Each command passes a limit of the manual, or is one that only Redis takes. *N stands for so many bytes.
var (
	refusedAnywhere = []string{
		"SET *1025 v", "SET \xff\x00\xfe\xa7\x01x v", "SET ~k *65537", "RPUSH ~k *65537", "APPEND ~text *65536", "SETRANGE ~text 65536 v", "SETRANGE ~text 65530 *10",
		"HSET ~k *4097 v", "HSET ~k f *65537", "SADD ~k *4097", "ZADD ~k 1 *65537", "ZINCRBY ~k 1 *65537", "SMOVE ~k ~set *4097", "GEOADD ~k 1 1 *65537", "SSCAN ~set 0 MATCH *60000",
		"XADD ~k * f *65000", "XADD ~k 1-1 f v", "XADD ~k 18446744073709551615-* f v", "XGROUP CREATE ~k *5000 0 MKSTREAM", "XGROUP CREATE ~k g 0 MKSTREAM ENTRIESREAD 1",
		"XCLAIM ~k g c 0 1-1 LASTID 1-1", "SADD ~k" + strings.Repeat(" m", 5000), "MSET ~k *65536 ~k *65536 ~k *65536 ~k *65536",
		"SUNIONSTORE ~k ~set", "MGET" + strings.Repeat(" ~text", 200),
		"HEXPIRE ~k 1 FIELDS 1 f", "XSETID ~k 1-1", "PFADD ~k v", "SETBIT ~k 1 1", "KEYS x",
		"LCS ~text ~text", "SELECT 1", "PUBLISH *3000 v", "SSCAN ~set 12345",
	}
	refusedInScripts = []string{"DEL ~undeclared", "PUBLISH news v"}
)

func TestARefusalThatRedisWouldNotGiveUndoesAScriptOrATransaction(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		keys, take := words("~jobs ~k ~text ~set", prefix), words("LPOP ~jobs", prefix)
		w.pipeline(words("RPUSH ~jobs job", prefix), words("SETRANGE ~text 5000 v", prefix))
		for batch := range 11 {
			add := words("SADD ~set", prefix)
			for i := range 1000 {
				add = append(add, fmt.Sprint(batch, ":", i))
			}
			w.pipeline(add)
		}
		expectUndone := func(how, line, reply string) {
			t.Helper()
			if left := w.pipeline(words("LLEN ~jobs", prefix))[0]; left != ":1\r\n" || !strings.Contains(reply, "-ERR ") {
				t.Errorf("%.50q in %s gave %.200q, and left %q jobs", line, how, reply, left)
				w.pipeline(words("DEL ~jobs ~k", prefix), words("RPUSH ~jobs job", prefix))
			}
		}
		for _, line := range slices.Concat(refusedAnywhere, refusedInScripts) {
			command, inLua := words(line, prefix), []string(nil)
			for i, word := range command {
				size := 0
				if _, err := fmt.Sscanf(word, "*%d", &size); err == nil {
					command[i], inLua = strings.Repeat("x", size), append(inLua, fmt.Sprintf("('x'):rep(%d)", size))
				} else {
					inLua = append(inLua, "[["+word+"]]")
				}
			}
			for _, call := range []string{"call", "pcall"} {
				script := fmt.Sprintf("redis.call('LPOP', KEYS[1]) redis.%s(unpack({%s})) return 1", call, strings.Join(inLua, ","))
				expectUndone(call, line, w.pipeline(slices.Concat([]string{"EVAL", script, "4"}, keys))[0])
			}
			if slices.Contains(refusedAnywhere, line) {
				expectUndone("MULTI", line, w.together([]string{"MULTI"}, take, command, []string{"EXEC"}))
				packed := slices.Concat([]string{"ATOLL.EXEC", "2"}, take, []string{fmt.Sprint(len(command))}, command)
				expectUndone("ATOLL.EXEC", line, w.pipeline(packed)[0])
			}
		}
		for _, script := range []string{"redis.call('DEL', 'undeclared')", "return cmsgpack.pack({1})"} {
			expectUndone("MULTI", script, w.together([]string{"MULTI"}, take, []string{"EVAL", script, "0"}, []string{"EXEC"}))
		}
	})
}

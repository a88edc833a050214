package compat

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"atoll/internal/api/lua"
	"atoll/test/drill/meshtest"
)

func TestRedisPysLock(t *testing.T)                  { testScript(t, python(t), "testdata/locks.py") }
func TestRedlockAndRateLimiterFlexible(t *testing.T) { testScript(t, node(t), "testdata/locks.js") }

func TestScriptsGetValkeysReplies(t *testing.T) {
	scripts, err := os.ReadFile("testdata/scripts.lua")
	must(t, err)
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for i, script := range strings.Split(string(scripts), "\n") {
			keys := words("~a ~b ~c", fmt.Sprint(prefix, i))
			both.agree(slices.Concat([]string{"EVAL", script, "3"}, keys, []string{"7", "x y"}), append([]string{"EXISTS"}, keys...))
		}
	})
}

// relay runs its arguments as a command. It has no spaces, so that words keeps it whole.
const relay = "return(redis.pcall(unpack(ARGV)))"

func withRelay(line string) string {
	return strings.NewReplacer("RELAY", relay, "NAME", lua.NameOf([]byte(relay))).Replace(line)
}

func TestTheCommandsForScriptsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		for _, line := range []string{
			"SCRIPT FLUSH; EVALSHA NAME 0 PING; SCRIPT LOAD RELAY; EVALSHA NAME 0 PING; SCRIPT EXISTS NAME x; SCRIPT SHOW NAME; SCRIPT FLUSH SYNC; SCRIPT EXISTS NAME",
			"MULTI; INCR ~n; EVALSHA NAME 0 PING; EVAL RELAY 1 ~n INCR ~n; EVALSHA NAME 1 ~n INCR ~n; GET ~n; EXEC",
			"EVAL RELAY x; EVAL RELAY -1; EVAL RELAY 2 ~a; EVAL RELAY; EVALSHA short 0; SCRIPT KILL; SCRIPT FLUSH x",
			"EVAL_RO RELAY 1 ~n GET ~n; EVALSHA_RO NAME 1 ~n DEL ~n; EVALSHA NAME 1 ~n DEL ~n; GET ~n",
			"WATCH ~n; INCR ~n; MULTI; EVAL RELAY 1 ~n INCR ~n; EXEC; GET ~n",
		} {
			connect().agreeTogether(sentences(withRelay(line), prefix)...)
		}
	})
}

func TestRandomCommandsInScriptsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		sources := []func(*rand.Rand, string) []string{stringCommand, commandOn(hashShapes, setShapes, sortedShapes, geoShapes)}
		for seed := range *seeds {
			r, prefix := rand.New(rand.NewPCG(seed, 8)), fmt.Sprint(prefix, seed, ":")
			var commands, scripts [][]string
			for i := range 400 {
				command := sources[i%2](r, prefix)
				keys := slices.DeleteFunc(slices.Clone(command[1:]), func(arg string) bool { return len(arg) > 1000 })
				if !slices.Contains([]string{"KEYS", "LCS"}, strings.ToUpper(command[0])) {
					commands, scripts = append(commands, command), append(scripts, slices.Concat([]string{"EVAL", relay, fmt.Sprint(len(keys))}, keys, command))
				}
			}
			got, want := both.atoll.pipeline(scripts...), both.valkey.pipeline(scripts...)
			for i, command := range commands {
				if !sameReply(command, got[i], want[i]) {
					t.Fatalf("seed %d: %q\n Atoll: %q\nValkey: %q", seed, command, got[i], want[i])
				}
			}
		}
	})
}

func TestWhatOnlyAtollDoesWithScripts(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		for _, step := range [][2]string{
			{"SCRIPT FLUSH", "+OK"},
			{"ATOLL.ONCE ~id EVALSHA NAME 1 ~n INCR ~n", "-NOSCRIPT"},
			{"ATOLL.ONCE ~id EVAL RELAY 1 ~n INCR ~n", ":1\r"},
			{"ATOLL.ONCE ~id EVALSHA NAME 1 ~n INCR ~n", ":1\r"},
			{"ATOLL.ONCE ~id EVAL RELAY 1 ~n DECR ~n", "-ERR this ID was used for another command"},
			{"EVAL RELAY 1 ~n COPY ~n ~m", "-ERR a script may use only the keys in KEYS"},
			{"EVAL RELAY 1 ~n SUNION ~n ~m", "-ERR a script may use only the keys in KEYS"},
			{"EVAL RELAY 0 FLUSHALL", "-ERR This command is not allowed"},
			{"EVAL RELAY 0 PUBLISH a b", "-ERR This command is not allowed"},
			{"EVAL RELAY 0 EVAL x 0", "-ERR This command is not allowed"},
			{"EVAL return( 0", "-ERR Error compiling script"},
			{"EVAL redis.call('DEL',KEYS[1])string.rep('x',1e9) 1 ~n", overran},
			{"EVAL redis.call('SET',KEYS[1],('x'):rep(70000)) 1 ~n", "-ERR value too large"},
			{"EVAL redis.call('DEL',KEYS[1])return('x'):rep(600000) 1 ~n", "-ERR "},
			{"GET ~n", "$1\r\n1\r"},
		} {
			if got := w.pipeline(words(withRelay(step[0]), prefix))[0]; !strings.HasPrefix(got, step[1]) {
				t.Errorf("%s gave %.200q, want %q", step[0], got, step[1])
			}
		}
	})
}

func TestAUsersRightsHoldInsideAScript(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		admin := connect()
		for _, rights := range []string{"+@all -del -memory|usage", "+@scripting +get +set +ping"} {
			admin.agree(strings.Fields("ACL SETUSER scripter on nopass ~" + prefix + "own %R~" + prefix + "read %W~" + prefix + "write " + rights))
			connect().agreeTogether(sentences(withRelay("AUTH scripter x; EVAL RELAY 1 ~own SET ~own 1; EVAL RELAY 1 ~own DEL ~own; EVAL RELAY 1 ~other GET ~other;"+
				"EVAL RELAY 1 ~own MEMORY USAGE ~own; EVAL RELAY 0 GET ~other; EVAL RELAY 1 ~read SET ~read 1; EVAL_RO RELAY 1 ~read GET ~read; EVAL RELAY 1 ~write GET ~write; GET ~own"), prefix)...)
			admin.agree(strings.Fields("ACL DELUSER scripter"))
		}
	})
}

const overran = "-ERR the script took too much time or memory"

func TestAScriptPaysForWhatItsCommandsCostTheHost(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		for _, script := range []string{
			"redis.call('SET', KEYS[1], ('x'):rep(60000)) for i = 1, 300 do redis.call('SETNX', KEYS[1], 1) end",
			"for i = 1, 300 do redis.call('ZCOUNT', KEYS[1], '3e-320', 1) end",
			"for i = 1, 300 do redis.call('SADD', KEYS[1], i) redis.call('SINTERCARD', 1, KEYS[1]) end",
		} {
			if got := dial(t, addr, 2).pipeline([]string{"EVAL", script, "1", meshtest.Prefix(t)})[0]; !strings.HasPrefix(got, overran) {
				t.Errorf("%s gave %q", script, got)
			}
		}
	})
}

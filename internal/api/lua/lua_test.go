package lua

import (
	"os"
	"runtime"
	"strings"
	"testing"

	"atoll/internal/api/resp"
)

// test/compat compares what scripts do with Valkey. These tests are for their bounds.

const testSteps = 500_000

func forever(setUp, body string) string { return setUp + " while true do " + body + " end" }

const long = "local s = ('a'):rep(1e5) "

// greedy has scripts that try to get much time or memory for their steps.
var greedy = map[string]string{
	"loop":            forever("", ""),
	"sums":            forever("local x = 0.5", "x = x * 1.1 % 7 + 1"),
	"counting":        "local sum = 0 for i = 1, 1e9 do sum = sum + i % 7 end",
	"powers":          forever("local x = 1.0000001", "local y = x^1e9^x^x^x^x^x^x"),
	"remainders":      forever("", "math.fmod(1e308, 3e-308)"),
	"caught":          forever("", "pcall(function() while true do end end)"),
	"errors":          forever("", "pcall(error, 'x')"),
	"recursion":       forever("local function f() f() end", "pcall(f)"),
	"nested pcalls":   "local function f() pcall(f) pcall(f) end f()",
	"handlers":        forever("local function f() xpcall(f, f) end", "f()"),
	"deep syntax":     forever("local function f() return "+strings.Repeat("{", 200)+"f()"+strings.Repeat("}", 200)+" end", "pcall(f)"),
	"closures":        forever("local f", "local g = f f = function() return g end"),
	"rep":             "string.rep(('x'):rep(1e4), 2^40)",
	"empty rep":       forever("", "string.rep('', 2^31)"),
	"doubling":        forever("local s = 'x'", "s = s .. s"),
	"concat":          long + "local t = {} for i = 1, 1000 do t[i] = s end table.concat(t)",
	"upper":           forever(long, "s:upper()"),
	"bytes":           forever(long, "s:byte(1, -1)"),
	"format":          forever("", "string.format('%99.99f%.99e', 1e308, 5e-324)"),
	"format fraction": forever("", "string.format('%.99f', 0.7)"),
	"quote":           forever("local s = ('\\0'):rep(1e4)", "string.format('%q', s) cjson.encode(s)"),
	"numbers":         forever("", "tonumber('2.2250738585072011e-308') tostring(1/3)"),
	"halfway numbers": forever("", "tonumber('9007199254740993')"),
	"backtracking":    long + "s:find('.-.-.-.-b')",
	"plain find":      forever(long+"local p = s:sub(5e4) .. 'b'", "s:find(p, 1, true)"),
	"balance":         "string.find(('('):rep(1e5), '%b()')",
	"gsub":            long + "s:gsub('', s)",
	"array":           forever("local t = {}", "t[#t + 1] = 1"),
	"fields":          "local t = {} for i = 1, 1e9 do t[-i] = i end",
	"long keys":       forever("local s = ('a'):rep(1e4)", "local t = {} for i = 1, 20 do t[s:sub(i)] = 1 end"),
	"tables":          forever("local t", "t = {t}"),
	"unpack":          "unpack({}, 1, 2^31)",
	"varargs":         forever("local function f(...) return f(1, ...) end", "pcall(f, unpack({}, 1, 1000))"),
	"insert":          forever("local t = {1}", "table.insert(t, 1, 1)"),
	"sort":            forever("local t = {} for i = 1, 1000 do t[i] = i * 7919 % 1009 end", "table.sort({unpack(t)})"),
	"encode":          "local t = {} for i = 1, 99 do t = {t, t} end cjson.encode(t)",
	"encode a cycle":  forever("local t = {} t[1] = t", "pcall(cjson.encode, t)"),
	"decode":          forever("", "cjson.decode('1')"),
	"decode deep":     forever("local s = ('['):rep(5000) .. (']'):rep(5000)", "pcall(cjson.decode, s)"),
	"decode deepest":  forever("local s = ('['):rep(1000) .. (']'):rep(1000)", "cjson.decode(s)"),
	"decode objects":  forever(`local s = '[' .. ('{"a":1},'):rep(1000) .. '1]'`, "cjson.decode(s)"),
	"decode bytes":    forever(`local s = '"' .. ('\255'):rep(1e5) .. '"'`, "cjson.decode(s)"),
	"sha1":            forever(long, "redis.sha1hex(s)"),
	"reply":           "local t = {} for i = 1, 90 do t = {t, t} end return t",
	"long reply":      long + "local t = {} for i = 1, 1000 do t[i] = s end return t",
	"commands":        forever("", "redis.call('ping')"),
}

func run(script *Script, limit int) (reply []byte, steps int) {
	return script.Run(Env{Command: func([][]byte, bool) ([]byte, int) { return []byte("+OK\r\n"), 0 }}, limit)
}

func compiled(t testing.TB, source string) *Script {
	script, err := Compile(source)
	if err != nil {
		t.Fatal(err)
	}
	return script
}

func TestAGreedyScriptIsStoppedWithinItsMemory(t *testing.T) {
	for name, source := range greedy {
		script := compiled(t, source)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, steps := run(script, testSteps)
		runtime.ReadMemStats(&after)
		// This counts its garbage too.
		if took := after.TotalAlloc - before.TotalAlloc; reply != nil || steps != testSteps || took > 4*BytesPerStep*testSteps {
			t.Errorf("%s gave %.80q after %d steps and %d bytes", name, reply, steps, took)
		}
	}
}

func TestAScriptReachesNothingOutside(t *testing.T) {
	for _, name := range strings.Fields("io os require dofile loadfile load loadstring package debug print getfenv collectgarbage") {
		if reply, _ := run(compiled(t, "return "+name), testSteps); !strings.Contains(string(reply), "nonexistent global") {
			t.Errorf("%s is %q", name, reply)
		}
	}
}

func TestTheFirstLineCanHaveFlags(t *testing.T) {
	if compiled(t, "#!lua\nreturn 1").ReadOnly || !compiled(t, "#!lua flags=allow-oom,no-writes\nreturn 1").ReadOnly {
		t.Error("no-writes was misread")
	}
}

func TestABadSourceGetsItsLine(t *testing.T) {
	for _, source := range []string{"#!js\n", "#!lua flags=what\n", "return (", "break", "goto x", "return 1x", "f() = 1", "return " + strings.Repeat("- ", 30_000) + "1"} {
		if _, err := Compile(source); err == nil || !strings.HasPrefix(err.Error(), "user_script:1: ") {
			t.Errorf("%.20q gave %v", source, err)
		}
	}
}

func FuzzAScriptNeverPanics(f *testing.F) {
	scripts, err := os.ReadFile("../../../test/compat/testdata/scripts.lua")
	if err != nil {
		f.Fatal(err)
	}
	for source := range strings.Lines(string(scripts)) {
		f.Add(source)
	}
	f.Fuzz(func(t *testing.T, source string) {
		if script, err := Compile(source); err == nil {
			first, _ := run(script, 20_000)
			if again, _ := run(script, 20_000); string(again) != string(first) {
				t.Errorf("gave %q, and then %q", first, again)
			}
		}
	})
}

func BenchmarkGreedy(b *testing.B) {
	for name, source := range greedy {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for script := compiled(b, source); b.Loop(); {
				run(script, testSteps)
			}
		})
	}
}

func BenchmarkCompileTheLongest(b *testing.B) {
	nested := strings.Repeat("local a"+strings.Repeat(",a", 240)+" return function() ", 15)
	for name, parts := range map[string][3]string{
		"calls": {"", "f()f()\n", ""}, "elements": {"return {", "a,", "}"}, "functions": {"return {", "function()end,", "}"}, "numbers": {"return {", "3e-320,", "}"},
		"globals": {nested + "return {", "b,", "}" + strings.Repeat(" end", 15)},
	} {
		source := parts[0] + strings.Repeat(parts[1], (65_000-len(parts[0]))/len(parts[1])) + parts[2]
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				compiled(b, source)
			}
		})
	}
}

// The replies are Valkey's.
func TestScriptsThatOnceDifferedFromRedis(t *testing.T) {
	for source, want := range map[string]string{
		"math.floor(27^(1/3))": ":3", "math.floor(math.log10(1e15))": ":15", "math.ceil(math.log10(0.1))": ":-1",
		"('%.17g'):format(1.07^30)": "7.6122550426620421",
		"(function() local function sum(n) return n > 0 and 1 + sum(n - 1) or 0 end return sum(1000) end)()": ":1000",
		"math.randomseed(7) or math.random(1000)":                                                            ":267", "cjson.decode('[0x10, \"a\\tb\"]')[1]": ":16",
	} {
		if reply, _ := run(compiled(t, "return "+source), testSteps); !strings.HasSuffix(string(reply), want+"\r\n") {
			t.Errorf("%s gave %q", source, reply)
		}
	}
}

func TestWhatOnlyRedisHasLeavesNoScriptHalfDone(t *testing.T) {
	for source, undone := range map[string]bool{"cmsgpack.pack(1)": true, "redis.set_repl(1)": true, "local t = {} t[1] = t return t": true, "local function f() f() end f()": true,
		"pcall(function() return cmsgpack end)": false, "error('as in Redis')": false, "return mistyped": false} {
		if reply, _ := compiled(t, source).Run(Env{Wrote: func() bool { return true }}, testSteps); undone != (reply == nil) {
			t.Errorf("%s gave %q", source, reply)
		}
	}
}

func TestScriptsInARowDrawOtherNumbers(t *testing.T) {
	script, drawn := compiled(t, "return math.random(3)"), map[string]int{}
	for seed := range uint64(300) {
		reply, _ := script.Run(Env{Seed: seed}, testSteps)
		if drawn[string(reply)]++; drawn[string(reply)] > 130 {
			t.Fatalf("they drew %v", drawn)
		}
	}
}

func TestTheSineOfAHugeAngleIsRedissToTheLastDigit(t *testing.T) {
	const valkeys = "-0.85220084976718879"
	if reply, _ := run(compiled(t, "return ('%.17g'):format(math.sin(1e22))"), testSteps); !strings.Contains(string(reply), valkeys) {
		t.Fatalf("got %q, want %s", reply, valkeys)
	}
}

func TestBigNumbersAndVerbatimStringsKeepTheirTypes(t *testing.T) {
	for source, want := range map[string][2]string{
		"{big_number='123'}":                                  {"$3\r\n123\r\n", "(123\r\n"},
		`{big_number='1\r\n2'}`:                               {"$4\r\n1  2\r\n", "(1  2\r\n"},
		`{verbatim_string={format='mkd', string='a\r\n'}}`:    {"$3\r\na\r\n\r\n", "=7\r\nmkd:a\r\n\r\n"},
		"{verbatim_string={format='a', string=''}}":           {"$0\r\n\r\n", "=4\r\na  :\r\n"},
		"{{verbatim_string={format='text', string='hi'}}, 1}": {"*2\r\n$2\r\nhi\r\n:1\r\n", "*2\r\n=6\r\ntex:hi\r\n:1\r\n"},
	} {
		reply, _ := run(compiled(t, "return "+source), testSteps)
		for i, out := range []resp.Writer{{}, {RESP3: true}} {
			if out.Relay(reply); string(out.Buf) != want[i] {
				t.Errorf("in RESP%d, %s gave %q", 2+i, source, out.Buf)
			}
		}
	}
}

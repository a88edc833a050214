package compat

import (
	"bufio"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestRedisCli(t *testing.T) {
	program := redisTool(t, "redis-cli")
	onEachServer(t, func(t *testing.T, addr, p string) {
		cli := func(input string, args ...string) string {
			t.Helper()
			cmd := command(t, program, append([]string{"-p", portOf(addr)}, args...)...)
			cmd.Stdin = strings.NewReader(input)
			return output(t, cmd)
		}
		expect(t, "SET", cli("", "set", p+"beds", "12"), "OK")
		expect(t, "DECR in RESP3", cli("", "-3", "--no-raw", "decr", p+"beds"), "(integer) 11")
		expect(t, "SET from a file", cli("two\nlines", "-x", "set", p+"note"), "OK")
		expect(t, "MGET", cli("", "--csv", "mget", p+"note", p+"none"), `"two\nlines",NULL`)
		expect(t, "a script", cli(fmt.Sprintf("mset %[1]sa 1 %[1]sb 2\nincr %[1]sb\ndel %[1]sa\n", p)), "OK\n3\n1")

		var want []string
		var input strings.Builder
		for i := range 2000 {
			want = append(want, fmt.Sprintf("%sscan:%04d", p, i))
			fmt.Fprintf(&input, "SET %s v\r\n", want[i])
		}
		expect(t, "--pipe", strings.HasSuffix(cli(input.String(), "--pipe"), "errors: 0, replies: 2000"), true)
		got := slices.Compact(slices.Sorted(strings.FieldsSeq(cli("", "--scan", "--pattern", p+"scan:*"))))
		expect(t, "--scan", slices.Equal(got, want), true)

		pattern := "__keyspace@0__:" + p + "*"
		sub := command(t, program, "-p", portOf(addr), "--csv", "psubscribe", pattern)
		stdout, err := sub.StdoutPipe()
		must(t, err)
		must(t, sub.Start())
		t.Cleanup(func() { _ = sub.Wait() }) // killed as the test ends
		lines := bufio.NewScanner(stdout)
		for lines.Scan() && !strings.HasPrefix(lines.Text(), `"psubscribe"`) {
		}
		cli("", "set", p+"beds", "9")
		lines.Scan()
		expect(t, "PSUBSCRIBE", lines.Text(), fmt.Sprintf(`"pmessage",%q,"__keyspace@0__:%sbeds","set"`, pattern, p))
	})
}

// redis-benchmark stops at an error reply, and warns if it cannot read the settings.
func TestRedisBenchmark(t *testing.T) {
	program, cli := redisTool(t, "redis-benchmark"), redisTool(t, "redis-cli")
	onEachServer(t, func(t *testing.T, addr, _ string) {
		port := portOf(addr)
		output(t, command(t, cli, "-p", port, "del", "counter:__rand_int__"))
		for _, pipeline := range []string{"1", "16"} {
			report := output(t, command(t, program, "-p", port, "--csv", "-n", "800", "-P", pipeline, "-t", "ping,set,get,incr,mset"))
			var tests []string
			for line := range strings.Lines(report) {
				name, _, _ := strings.Cut(line, ",")
				tests = append(tests, strings.Trim(name, `"`))
			}
			expect(t, report, strings.Join(tests, " "), "test PING_INLINE PING_MBULK SET GET INCR MSET (10 keys)")
		}
		expect(t, "the counter", output(t, command(t, cli, "-p", port, "get", "counter:__rand_int__")), "1600")
	})
}

func TestRedisCliFindsLargeKeys(t *testing.T) {
	program := redisTool(t, "redis-cli")
	onEachServer(t, func(t *testing.T, addr, p string) {
		cli := func(args ...string) string {
			t.Helper()
			return output(t, command(t, program, append([]string{"-p", portOf(addr)}, args...)...))
		}
		cli("set", p+"text", strings.Repeat("x", 5000))
		cli("hset", p+"heavy", "a", strings.Repeat("x", 60000), "b", strings.Repeat("x", 60000))
		cli("hset", p+"light", "a", "1")
		cli("xadd", p+"log", "*", "a", strings.Repeat("x", 50000))
		for key, least := range map[string]int{"log": 50000, "text": 5000, "heavy": 120000, "light": 10} {
			size, _ := strconv.Atoi(cli("memory", "usage", p+key, "samples", "0"))
			expect(t, fmt.Sprint(key, " takes ", size), size >= least && size < least*3/2+1000, true)
		}
		expect(t, "a missing key", cli("memory", "usage", p+"none"), "")
		expect(t, "--memkeys", strings.Contains(cli("--memkeys"), "hash found"), true)
		expect(t, "--bigkeys", strings.Contains(cli("--bigkeys"), "hash found"), true)
		output(t, command(t, installed(t, "valkey-cli"), "-p", portOf(addr), "--memkeys"))
		expect(t, "INFO counts keys", regexp.MustCompile("db0:keys=[1-9]").MatchString(cli("info")), true)
	})
}

package compat

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"
)

// timeUnits has the commands whose reply depends on when they run, with their units in a second.
var timeUnits = map[string]int64{"TTL": 1, "PTTL": 1000, "EXPIRETIME": 1, "PEXPIRETIME": 1000}

// sameTime reports whether two replies to such a command are positive, and within a minute.
func sameTime(command, a, b string) bool {
	number := func(reply string) int64 {
		n, _ := strconv.ParseInt(strings.TrimSpace(strings.TrimPrefix(reply, ":")), 10, 64)
		return n
	}
	x, y := number(a), number(b)
	return min(x, y) > 0 && max(x-y, y-x) < 60*timeUnits[strings.ToUpper(command)]
}

// A timeSource gives times that have passed, or are hours ahead. No two of
// those are within 1,000 s, so no answer depends on how long a command takes.
type timeSource struct {
	r     *rand.Rand
	steps []int
}

func (s *timeSource) next(unit int64, absolute bool) string {
	if s.r.IntN(6) == 0 {
		bad := pick(s.r, "0", "-1", "-100000", "", "x", "1.5", "9223372036854775807", "-9223372036854775808", "9223372036854775808")
		if absolute && s.r.IntN(2) == 0 {
			return "1"
		}
		return bad
	}
	if len(s.steps) == 0 {
		s.steps = s.r.Perm(10_000)
	}
	seconds := int64(10+s.steps[0]) * 1000
	if s.steps = s.steps[1:]; absolute {
		seconds += time.Now().Unix()
	}
	return fmt.Sprint(seconds * unit)
}

func (s *timeSource) command(prefix string) (args []string) {
	r := s.r
	option := func() string {
		return pick(r, "EX s", "PX ms", "EXAT ats", "PXAT atms", "ex s", "KEEPTTL", "PERSIST", "NX", "XX", "GET")
	}
	condition := func() string { return pick(r, "", "", "", "NX", "XX", "GT", "LT", "gt", "bad") }
	shape := pick(r, "SET k v "+option(), "SET k v "+option(), "SET k v "+option()+" "+option(), "SET k v", "SETEX k s v", "PSETEX k ms v",
		"GETEX k", "GETEX k "+option(), "GETEX k "+option()+" "+option(), "PERSIST k", "INCR k", "DEL k", "GET k", "MGET k k", "EXISTS k k", "MSET k v k v",
		"EXPIRE k s "+condition(), "PEXPIRE k ms "+condition()+" "+condition(), "EXPIREAT k ats "+condition(), "PEXPIREAT k atms "+condition(),
		"TTL k", "PTTL k", "EXPIRETIME k", "PEXPIRETIME k")
	for word := range strings.FieldsSeq(shape) {
		switch word {
		case "k":
			word = prefix + pick(r, "a", "b")
		case "v":
			word = pick(r, "1", "2", "", "beds")
		case "s", "ats":
			word = s.next(1, word == "ats")
		case "ms", "atms":
			word = s.next(1000, word == "atms")
		}
		args = append(args, word)
	}
	if r.IntN(30) == 0 {
		args = args[:len(args)-1]
	}
	return args
}

func TestRandomDeadlinesGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for seed := range *seeds {
			source := timeSource{r: rand.New(rand.NewPCG(seed, 1))}
			for round := range 40 {
				commands := make([][]string, 1+source.r.IntN(30))
				for i := range commands {
					commands[i] = source.command(fmt.Sprint(prefix, seed, ":"))
				}
				if !both.agree(commands...) {
					t.Fatalf("seed %d, pipeline %d: %q", seed, round, commands)
				}
			}
		}
	})
}

func TestAUnixTimeReadsBackExactly(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		atoll, at := connect().atoll, fmt.Sprint(time.Now().UnixMilli()+1_234_567)
		expect(t, "PEXPIRETIME", atoll.pipeline([]string{"SET", prefix, "v", "PXAT", at}, []string{"PEXPIRETIME", prefix})[1], ":"+at+"\r\n")
	})
}

// The host sweeps only every 10 ms, so most of these reads come before it.
func TestNoCommandSeesAValuePastItsDeadline(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for _, line := range []string{"GET ~k", "MGET ~k ~j", "EXISTS ~k", "TTL ~k", "INCR ~k", "SET ~k 2 NX", "SET ~k 2 XX GET", "DEL ~k", "PERSIST ~k", "GETEX ~k EX 100"} {
			for _, w := range []*wire{both.atoll, both.valkey} {
				w.pipeline(words("SET ~k 5 PX 20", prefix))
			}
			time.Sleep(22 * time.Millisecond)
			both.agree(words(line, prefix), words("GET ~k", prefix), words("TTL ~k", prefix))
		}
		both.atoll.pipeline(words("SET ~k 5 PX 20", prefix))
		time.Sleep(22 * time.Millisecond)
		if page := both.atoll.pipeline(words("SCAN 0 MATCH ~*", prefix))[0]; strings.Contains(page, prefix) {
			t.Errorf("SCAN gave %q", page)
		}
	})
}

func TestExpiryNotificationsAreValkeysBytes(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		writer, listener := connect(), connect()
		listener.agree(words("SUBSCRIBE __keyspace@0__:~k", prefix))
		for _, step := range [][2]string{{"SET ~k 1 EX 100", "expire"}, {"INCR ~k", "incrby"}, {"SET ~k 2 KEEPTTL", "set"}, {"EXPIRE ~k 500", "expire"},
			{"EXPIRE ~k 5 GT", ""}, {"PERSIST ~k", "persist"}, {"PERSIST ~k", ""}, {"GETEX ~k PX 50", "expired"}, {"INCR ~k", "incrby"},
			{"EXPIRE ~k -1", "expired"}, {"SET ~k 1 PXAT 1", ""}, {"PSETEX ~k 50 v", "expired"}} {
			if writer.agree(words(step[0], prefix)); step[1] != "" {
				end := "\n" + step[1] + "\r\n"
				expect(t, step[0], listener.atoll.readThrough(end), listener.valkey.readThrough(end))
			}
		}
		listener.agree([]string{"PING"}) // nothing else has come
	})
}

package compat

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/resp"
)

// In these shapes k is a key, n a new ID, e an entry's, i that or one between entries, b a bound, g a group and c a consumer.
var streamShapes = []string{"XADD k n f v", "XADD k n f v", "XADD k n f v", "XADD k n f v f v", "XADD k NOMKSTREAM n v v", "XADD k MAXLEN # n f v", "XADD k MINID = i n f v",
	"XDEL k e", "XDEL k i e e", "XTRIM k MAXLEN #", "XTRIM k MINID i", "XLEN k", "XRANGE k b b", "XRANGE k - + COUNT #", "XREVRANGE k b b", "XREVRANGE k + b COUNT #",
	"XREAD STREAMS k i", "XREAD COUNT # STREAMS k i", "XREAD STREAMS k k 0 $", "XINFO STREAM k", "XINFO STREAM k FULL", "XINFO STREAM k FULL COUNT #",
	"XGROUP CREATE k g i", "XGROUP CREATE k g 0 MKSTREAM", "XGROUP CREATE k g $ MKSTREAM", "XGROUP SETID k g i", "XGROUP SETID k g $", "XGROUP CREATECONSUMER k g c", "XGROUP DELCONSUMER k g c",
	"XREADGROUP GROUP g c STREAMS k >", "XREADGROUP GROUP g c COUNT # STREAMS k >", "XREADGROUP GROUP g c COUNT 1 NOACK STREAMS k >", "XREADGROUP GROUP g c STREAMS k k > >",
	"XREADGROUP GROUP g c COUNT # STREAMS k i", "XREADGROUP GROUP g c STREAMS k k 0 >", "XACK k g e e", "XPENDING k g", "XPENDING k g b b #", "XPENDING k g IDLE 0 - + 10 c",
	"XPENDING k g IDLE 99999999 - + 10", "XCLAIM k g c 0 e e", "XCLAIM k g c 0 e JUSTID RETRYCOUNT #", "XCLAIM k g c 99999999 e i FORCE", "XCLAIM k g c 0 e IDLE 999999999",
	"XAUTOCLAIM k g c 0 b", "XAUTOCLAIM k g c 0 - COUNT 1 JUSTID", "XAUTOCLAIM k g c 99999999 0", "XINFO GROUPS k", "XINFO CONSUMERS k g"}

var streamKeyShapes = []string{"DEL k", "DEL k", "TYPE k", "EXISTS k", "RENAME k k", "COPY k k REPLACE", "EXPIRE k 100000", "EXPIRE k 0", "PERSIST k", "SET k v NX", "GET k", "HLEN k", "XGROUP DESTROY k g"}

// A streamer has each entry take a time of its own, so that only the second halves of the servers' IDs differ.
type streamer struct {
	pair
	prefix string
	time   int
	ids    map[string][]string // Valkey's, by key
	own    map[string]string   // Atoll's for each
}

func (s *streamer) shaped(r *rand.Rand, shape string) []string {
	args, key := strings.Fields(shape), ""
	entry := func() string {
		ids := append([]string{"1-0"}, s.ids[key]...)
		return ids[max(0, len(ids)-1-r.IntN(6))]
	}
	id := func() string { return pick(r, entry(), entry(), "0", fmt.Sprint(max(1, s.time+5-2*r.IntN(12))*spread)) }
	for i, arg := range args {
		switch arg {
		case "k":
			key = s.prefix + pick(r, "1", "1", "2")
			args[i] = key
		case "n":
			s.time += 2
			args[i] = fmt.Sprint(s.time*spread, "-*")
		case "e":
			args[i] = entry()
		case "i":
			args[i] = id()
		case "b":
			args[i] = pick(r, "-", "+", id(), "("+entry())
		case "g", "c", "f":
			args[i] = arg + pick(r, "", "", " \xff")
		case "v":
			args[i] = pick(r, awkwardValues...)
		case "#":
			args[i] = pick(r, "0", "1", "2", "5", "8", "100")
		}
	}
	if args[0] == "RENAME" || args[0] == "COPY" { // Atoll takes a reader of the old stream to have seen none of the new
		delete(s.ids, key)
	}
	return args
}

// spread leaves room for the millisecond that a new run may take.
const spread = 100

var (
	atollsID = regexp.MustCompile(`\$\d+\r\n(\d+)-\d+\r\n`)
	// Valkey guesses a group's progress, and Atoll counts it.
	ownFigures = regexp.MustCompile(`(radix-tree-\w+|entries-read|lag|idle)\r\n(:\d+|\$-1|_)|(inactive)\r\n:\d+|:\d{13}|(\nc( .)?)\r\n:\d+(\r\n:)`)
)

func withoutOwnFigures(reply string) string {
	return ownFigures.ReplaceAllString(atollsID.ReplaceAllString(reply, "<$1>"), "$1$3$4$6")
}

func (s *streamer) agree(commands ...[]string) bool {
	var own [][]string
	for _, command := range commands {
		own = append(own, slices.Clone(command))
		for i, arg := range command {
			if id := s.own[strings.TrimPrefix(arg, "(")]; id != "" {
				own[len(own)-1][i] = arg[:strings.Count(arg, "(")] + id
			}
		}
	}
	var replies [2]string
	for i, server := range []*wire{s.atoll, s.valkey} {
		head, items := server.lastReply([][][]string{own, commands}[i])
		replies[i] = head + strings.Join(items, "")
	}
	if added := atollsID.FindStringSubmatch(replies[0]); added != nil && commands[0][0] == "XADD" {
		key, id := commands[0][1], added[1]+"-0"
		s.ids[key], s.own[id] = append(s.ids[key], id), strings.Fields(added[0])[1]
	}
	got, want := withoutOwnFigures(replies[0]), withoutOwnFigures(replies[1])
	if got != want {
		s.atoll.t.Errorf("%q\n Atoll: %q\nValkey: %q", commands, got, want)
	}
	return got == want
}

func TestRandomStreamCommandsGetValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		for seed := range *seeds {
			r, s := rand.New(rand.NewPCG(seed, 0)), &streamer{connect(), fmt.Sprint(prefix, seed, ":"), 0, map[string][]string{}, map[string]string{}}
			next := func() []string {
				if r.IntN(25) == 0 {
					return s.shaped(r, pick(r, streamKeyShapes...))
				}
				return s.shaped(r, pick(r, streamShapes...))
			}
			for step := range 150 {
				commands := [][]string{next()}
				if r.IntN(8) == 0 {
					commands = [][]string{{"MULTI"}, commands[0], next(), next(), next(), next(), {"EXEC"}}
				} else if r.IntN(8) == 0 {
					commands[0] = append([]string{"EVAL", "return redis.pcall(unpack(ARGV))", "2", s.prefix + "1", s.prefix + "2"}, commands[0]...)
				}
				if !s.agree(commands...) {
					t.Fatalf("seed %d, step %d", seed, step)
				}
			}
		}
	})
}

const badStreamCommands = `XADD ~k * f; XADD ~k * f v f; XADD ~k 0-0 f v; XADD ~k x f v; XADD ~k 1-* f v; XADD ~k 1-2-* f v; XADD ~k - f v; XADD ~k MAXLEN x * f v; XADD ~k MAXLEN -1 * f v
	XADD ~k MAXLEN 1 MINID 1 * f v; XADD ~k LIMIT 1 * f v; XADD ~k MAXLEN 1 LIMIT 1 * f v; XADD ~k MAXLEN ~ 1 LIMIT -1 * f v; XADD ~k MAXLEN 1 NOMKSTREAM; XADD ~k MAXLEN 5 * f
	XTRIM ~k LIMIT 0; XTRIM ~k LIMIT 1; XTRIM ~k MAXLEN 1 x; XTRIM ~k MINID x; XTRIM ~k x y; XTRIM ~k MAXLEN ~; XTRIM ~k MINID 0; XDEL ~k 1 x; XDEL ~k +; XLEN ~k x
	XRANGE ~k x +; XRANGE ~k (- +; XRANGE ~k - (0-0; XRANGE ~k (18446744073709551615-18446744073709551615 +; XRANGE ~k 18446744073709551616 +; XRANGE ~k - + COUNT; XRANGE ~k - + COUNT x
	XRANGE ~k - + COUNT -1; XRANGE ~none - + COUNT 0; XREVRANGE ~k (0-0 x; XRANGE ~k 18446744073709551615 +
	XREAD COUNT 1 STREAMS; XREAD STREAMS ~k ~k 0; XREAD x STREAMS ~k 0; XREAD BLOCK x STREAMS ~k 0; XREAD BLOCK -1 STREAMS ~k 0; XREAD STREAMS ~k >; XREAD STREAMS ~k x; XREAD STREAMS ~k -
	XREAD STREAMS ~none +; XREAD NOACK STREAMS ~k 0; XREAD GROUP g c STREAMS ~k 0; XREAD STREAMS ~k ~text 0 0; XREAD BLOCK 1 STREAMS ~k $; XREAD BLOCK 0 STREAMS ~text $; XREAD STREAMS ~k 18446744073709551615-18446744073709551615
	XREADGROUP COUNT 1 NOACK STREAMS ~k >; XREADGROUP GROUP g c STREAMS ~k $; XREADGROUP GROUP g c STREAMS ~k +; XREADGROUP GROUP g c STREAMS ~k ~k >; XREADGROUP GROUP h c BLOCK 0 STREAMS ~k >
	XREADGROUP GROUP g c STREAMS ~k ~text > >; XREADGROUP GROUP g c BLOCK 1 STREAMS ~k >; XREADGROUP GROUP g c BLOCK 0 STREAMS ~k 0
	XGROUP; XGROUP x; XGROUP x ~k g; XGROUP CREATE; XGROUP CREATE ~k h; XGROUP CREATE ~k h x; XGROUP CREATE ~k h +; XGROUP CREATE ~k h 0 x; XGROUP SETID ~k g 0 MKSTREAM; XGROUP SETID ~k g -; XGROUP SETID ~k g +
	XGROUP DESTROY ~k g x; XGROUP DELCONSUMER ~k g; XINFO; XINFO x; XINFO STREAM; XINFO STREAM ~k x; XINFO STREAM ~k FULL COUNT; XINFO STREAM ~k FULL COUNT x; XINFO GROUPS ~k x; XINFO CONSUMERS ~k
	XACK ~k g x; XPENDING ~k g -; XPENDING ~k g - + x; XPENDING ~k g x + 1; XPENDING ~k g IDLE x - + 1; XPENDING ~k g IDLE 1 - +; XPENDING ~k g - + -1
	XCLAIM ~k g c x 1; XCLAIM ~k g c 0 1 x; XCLAIM ~k g c 0 1 IDLE x; XCLAIM ~k g c 0 1 TIME x; XCLAIM ~k g c 0 1 RETRYCOUNT x
	XAUTOCLAIM ~k g c x 0; XAUTOCLAIM ~k g c 0 x; XAUTOCLAIM ~k g c 0 0 COUNT 0; XAUTOCLAIM ~k g c 0 0 COUNT 8000000000000000000; XAUTOCLAIM ~k g c 0 0 x`

func commandsIn(text, prefix string) (commands [][]string) {
	for command := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ';' || r == '\n' }) {
		commands = append(commands, strings.Fields(regexp.MustCompile(`~\b`).ReplaceAllLiteralString(command, prefix)))
	}
	return commands
}

func TestBadStreamCommandsGetValkeysErrors(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		both := connect()
		for _, server := range []*wire{both.atoll, both.valkey} {
			server.pipeline(commandsIn("XADD ~k 5-* f v; XGROUP CREATE ~k g $; SET ~text v", prefix)...)
		}
		both.agree(commandsIn(badStreamCommands, prefix)...)
		refused := commandsIn("XADD ~k 9-1 f v; XADD ~k 9 f v; XSETID ~k 9-1; XGROUP CREATE ~k h 0 ENTRIESREAD 1; XCLAIM ~k g c 0 1 LASTID 9", prefix)
		for i, reply := range both.atoll.pipeline(refused...) {
			if !strings.HasPrefix(reply, "-ERR") || !strings.Contains(reply, "split") {
				t.Errorf("%q gives no reason: %q", refused[i], reply)
			}
		}
		large := strings.Repeat("x", 61<<10)
		for i, reply := range both.atoll.pipeline(commandsIn("XADD ~k * f "+large+"; XGROUP CREATE ~k "+large+" 0; XADD ~k 99999999999999-* f v", prefix)...) {
			if !strings.Contains(reply, "too large: the limit") {
				t.Errorf("command %d names no limit: %.80q", i, reply)
			}
		}
	})
}

func TestBlockedReadersWakeAsValkeysDo(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		readers, writers := connect(), connect()
		for _, step := range [][2]string{
			{"XREAD BLOCK 0 STREAMS ~other ~k 0 0; XLEN ~k; XREAD STREAMS ~k +", "XADD ~k 100-* f v"},
			{"XREAD BLOCK 0 STREAMS ~k 101; XADD ~k 300-* f behind", "DEL ~k; XADD ~k 200-* f v"},
			{"XGROUP CREATE ~k g $; XREAD BLOCK 30 STREAMS ~k $; XREADGROUP GROUP g c BLOCK 30 STREAMS ~k >; MULTI; XREAD BLOCK 0 STREAMS ~k $; EXEC", "PING"},
			{"XREADGROUP GROUP g c BLOCK 0 STREAMS ~k >; XPENDING ~k g; XTRIM ~k MAXLEN 0", "XADD ~k 400-* f v"},
			{"XREADGROUP GROUP g c BLOCK 0 STREAMS ~k >", "XGROUP DESTROY ~k g"},
		} {
			var replies [2]string
			for i, reader := range []*wire{readers.atoll, readers.valkey} {
				var out resp.Writer
				for _, command := range commandsIn(step[0]+"; PING "+endMark, prefix) {
					encode(&out, command)
				}
				_, err := reader.conn.Write(out.Buf)
				must(t, err)
				time.Sleep(50 * time.Millisecond) // the replies are the same if it has yet to block
				[]*wire{writers.atoll, writers.valkey}[i].pipeline(commandsIn(step[1], prefix)...)
				replies[i] = withoutOwnFigures(reader.readThrough(endMark + "\r\n"))
			}
			expect(t, step[0], replies[0], replies[1])
		}
	})
}

func TestNotificationsOfStreamsAreValkeysBytes(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		writer, listener := connect(), connect()
		listener.agree(words("SUBSCRIBE __keyspace@0__:~k", prefix))
		for _, step := range [][2]string{{"XADD ~k * f v", "xadd"}, {"XGROUP CREATE ~k g 0", "xgroup-create"}, {"XGROUP CREATECONSUMER ~k g c", "xgroup-createconsumer"},
			{"XREADGROUP GROUP g c STREAMS ~k >; XTRIM ~k MAXLEN 0", "xtrim"}, {"XGROUP DELCONSUMER ~k g c", "xgroup-delconsumer"}, {"XGROUP SETID ~k g 0", "xgroup-setid"},
			{"XGROUP DESTROY ~k g", "xgroup-destroy"}, {"PEXPIRE ~k 20", "expired"}} {
			writer.atoll.pipeline(commandsIn(step[0], prefix)...)
			writer.valkey.pipeline(commandsIn(step[0], prefix)...)
			end := "\n" + step[1] + "\r\n"
			expect(t, step[0], listener.atoll.readThrough(end), listener.valkey.readThrough(end))
		}
	})
}

package order_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"atoll/internal/api/server"
	"atoll/internal/api/written"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/session"
	"atoll/internal/island/order"
)

var everyDoubt = flag.Bool("every-doubt", false, "play each pair of writes with every kind of doubt, and not with one in turn")

// starts are what the keys hold before a pair of writes.
var starts = map[string]string{
	"missing": "",
	"number":  "SET k 39; ATOLL.REPLACE k 40; SET j 50",
	"timed":   "SET k word EX 600; SET j other",
	"hash":    "HSET k a 1 b 2; HSET j b 3 c 4; EXPIRE k 600",
	"set":     "SADD k a b; SADD j b c",
	"zset":    "ZADD k 1 a 2 b; ZADD j 3 b 4 c",
	"list":    "RPUSH k a b; RPUSH j c d",
	"stream":  "XADD k 1-* f a; XADD k 2-* f b; XGROUP CREATE k g 0; XREADGROUP GROUP g ann COUNT 1 STREAMS k >; XADD j 3-* f c",
}

// A session sends a first write to one node, gets no answer, and saves a second. These are the times, and the nodes.
const (
	startAt, joinedAt, firstAt, secondAt = 1_000_000, 1_010_000, 1_010_050, 1_010_400
	life                                 = 2400

	firstNode, otherNode record.Writer = 1, 2
)

// A doubt is how the second write knows of the first. It gives both their turns, and returns the second's node.
type doubt func(command string, first, second []record.Op) record.Writer

// timed is what a node makes of a session's part of a turn.
func timed(given session.Turn, at int64) session.Turn {
	turn := session.Turn{Session: given.Session, Author: given.Author, At: at, Life: life}
	turn.Ceiling = at + turn.Span()
	turn.RaiseTo(given)
	return turn
}

// beforeToken is the turn that the first node gives a connection whose token, if it takes one, will have some ID.
func beforeToken(id uint64) session.Turn {
	return session.Turn{Author: uint32(record.AuthorOf(id, firstNode))}
}

// The node has answered UNCERTAIN on another connection.
func byNode(_ string, first, second []record.Op) record.Writer {
	floors, from := order.Floors{Own: firstNode}, order.Session{Writer: firstNode}
	first[0].Turn, second[0].Turn = timed(session.Turn{}, firstAt), timed(session.Turn{}, secondAt)
	floors.Note(0, 0, from, first, order.Outcome{Fate: order.Uncertain})
	floors.Lift(0, from, second)
	return firstNode
}

// The app has taken its token after UNCERTAIN.
func byToken(_ string, first, second []record.Op) record.Writer {
	first[0].Turn = timed(beforeToken(1), firstAt)
	second[0].Turn = timed(order.TurnOf(moved(order.Doubted(session.Token{ID: 1}, first[0].Turn, first)), second), secondAt)
	return otherNode
}

// The Go client has agreed on a ceiling, and lost its connection.
func byClient(command string, first, second []record.Op) record.Writer {
	token := session.Token{ID: 1}
	first[0].Turn = timed(token.Turn(), secondAt+100)
	first[0].Turn.Ceiling = firstAt + first[0].Turn.Span()
	keys, retimed, overwritten := written.Keys(bytes.Fields([]byte(command)))
	token = token.Lost(token.IfLost(first[0].Turn.Ceiling), keys...).Retimed(retimed...).Overwrote(overwritten...)
	token = token.Created(written.Creates(bytes.Fields([]byte(command)))...).Changed(keys...)
	second[0].Turn = timed(order.TurnOf(moved(token), second), secondAt)
	return otherNode
}

// The app has only a token from before the first write, which comes to its node after the second has been saved.
func byEarlierToken(node record.Writer, delay int64, epoch uint64) doubt {
	return func(_ string, first, second []record.Op) record.Writer {
		first[0].Turn, second[0].Turn = timed(session.Turn{Session: 1}, secondAt+delay), timed(session.Turn{Session: 1}, secondAt)
		first[0].Turn.Joined, first[0].Turn.Since = joinedAt, joinedAt
		second[0].Turn.Joined, second[0].Turn.Since = secondAt, secondAt
		floors := order.Floors{Own: firstNode}
		floors.Note(0, 0, order.Session{Writer: node}, second, order.Outcome{})
		first[0].Turn.Epoch = epoch
		floors.Lift(0, order.Session{Writer: firstNode}, first)
		return node
	}
}

func moved(token session.Token) session.Token {
	return token.UsedAt(uint32(firstNode), 1, joinedAt).UsedAt(uint32(otherNode), 2, secondAt)
}

// A fault has the first write turn up. It is given the host that has saved the second, and returns the one that has both.
type fault func(p *pairs, saver order.Site, first []record.Op) order.Site

func heldUp(_ *pairs, saver order.Site, first []record.Op) order.Site {
	saver.Run(max(first[0].Turn.At, secondAt+200), firstNode, first)
	return saver
}

func changeOfHost(p *pairs, saver order.Site, first []record.Op) order.Site {
	return heldUp(p, order.NewSite(3, secondAt+50, p.scripts, saver), first)
}

func split(p *pairs, saver order.Site, first []record.Op) order.Site {
	return p.merge(saver, heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first))
}

func (p *pairs) merge(islands ...order.Site) order.Site {
	merged := order.NewSite(4, secondAt+5000, p.scripts, islands...)
	merged.Tidy(secondAt + 5000)
	return merged
}

// pairs plays the samples on one start.
type pairs struct {
	*testing.T
	scripts order.Scripts
	start   order.Site
}

func newPairs(t *testing.T, start string) *pairs {
	p := &pairs{T: t, scripts: server.NewScripts()}
	p.start = order.NewSite(1, startAt, p.scripts)
	for _, command := range lines(start) {
		p.start.Run(startAt, firstNode, opsOf(t, command))
	}
	return p
}

// facts has each key's value, its deadline, and each of its members.
type facts map[string]string

func factsOf(s order.Site) facts {
	all := facts{}
	for _, key := range []string{"i", "j", "k"} {
		state := s.Store().State([]byte(key))
		if deadline := state.Deadline(); deadline != 0 {
			all[key+" ends"] = fmt.Sprint(deadline / 10_000)
		}
		if state.Type() == record.TypeString {
			value, _ := state.Value(nil)
			all[key] = string(value)
			continue
		}
		for _, m := range membersOf(s, key) {
			if state.Type() == record.TypeList { // its place depends on the host
				all[fmt.Sprintf("%s list %q", key, m.Value)] = "there"
			} else if state.Type() != record.TypeStream || !bookkeeping.MatchString(m.Name) {
				all[fmt.Sprintf("%s %s %q", key, state.Type(), m.Name)] = fmt.Sprintf("%q %v", m.Value, m.Score)
			}
		}
	}
	return all
}

// bookkeeping matches the rows of a stream that are neither entries nor of groups.
var bookkeeping = regexp.MustCompile(`^(run |late |end |tail|deleted)`)

func membersOf(s order.Site, key string) []collection.Member {
	q := collection.All(max(s.Store().State([]byte(key)).Type(), record.TypeHash), []byte(key))
	q.Gives = collection.Values
	return s.Store().Select(q.Keys, []*collection.Query{q}, &collection.Budget{Work: 100, Bytes: 1 << 20}, nil)[0].Found.Members
}

// inOrder gives what some commands leave with no fault.
func (p *pairs) inOrder(commands ...string) facts {
	s := order.NewSite(2, startAt, p.scripts, p.start)
	for _, command := range commands {
		s.Run(secondAt, firstNode, opsOf(p.T, command))
	}
	return factsOf(s)
}

// everyPair checks that all which the second write has changed ends as if the first had come before it, or never.
func everyPair(t *testing.T, fault fault, doubts map[string]doubt) {
	t.Parallel()
	for name, commands := range starts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newPairs(t, commands).playAll(fault, doubts)
		})
	}
}

func (p *pairs) playAll(fault fault, doubts map[string]doubt) {
	writes, hows := p.writes(), slices.Sorted(maps.Keys(doubts))
	before, after := factsOf(p.start), map[string]facts{}
	for _, command := range writes {
		after[command] = p.inOrder(command)
	}
	for i, second := range writes {
		alone := after[second]
		changed := slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(alone)))
		changed = slices.DeleteFunc(changed, func(fact string) bool { return alone[fact] == before[fact] || alone.moot(fact) })
		for j, first := range writes {
			for k, how := range hows {
				if (i+j)%len(hows) != k && !*everyDoubt {
					continue
				}
				got := p.play(first, second, doubts[how], fault)
				for _, fact := range changed {
					if got[fact] == alone[fact] || got.moot(fact) && got.tookMembers(before) ||
						got[fact] == p.inOrder(first, second)[fact] && (got[fact] != after[first][fact] || got.tookMembers(before)) {
						continue
					}
					p.Errorf("%s, then %s: with the doubt of a %s, %s is %q and not %q", first, second, how, fact, got[fact], alone[fact])
					break
				}
			}
		}
	}
}

// tookMembers reports whether none of the members that k had is left. Its deadline and groups go with those, in either order.
func (f facts) tookMembers(before facts) (took bool) {
	for name := range before {
		if strings.HasPrefix(name, "k ") && name != "k ends" {
			if took = true; f[name] != "" {
				return false
			}
		}
	}
	return took
}

// moot reports whether a fact is the deadline of a missing key.
func (f facts) moot(fact string) bool {
	key, isDeadline := strings.CutSuffix(fact, " ends")
	for name, value := range f {
		isDeadline = isDeadline && (value == "" || !strings.HasPrefix(name, key))
	}
	return isDeadline
}

// writes lists the samples that write anything on the start.
func (p *pairs) writes() (commands []string) {
	versions := func(s order.Site) string {
		return s.Store().State([]byte("k")).Version() + s.Store().State([]byte("j")).Version()
	}
	k := p.start.Store().Inspect([]byte("k"))
	loser := append(k.Conflicts, record.Conflict{Version: "none"})[0]
	entry := "0"
	if k.Type == record.TypeStream {
		entry = membersOf(p.start, "k")[0].Name
	}
	for _, sample := range samples {
		command := strings.NewReplacer("VERSION", cmp.Or(k.Version, "none"), "ENTRY", entry, " LOSER", " "+loser.Version).Replace(sample)
		s := order.NewSite(2, startAt, p.scripts, p.start)
		if s.Run(secondAt, firstNode, opsOf(p.T, command)); versions(s) != versions(p.start) {
			commands = append(commands, command)
		}
	}
	return commands
}

func (p *pairs) play(first, second string, doubt doubt, fault fault) facts {
	late, next := opsOf(p.T, first), opsOf(p.T, second)
	node, saver := doubt(first, late, next), order.NewSite(2, startAt, p.scripts, p.start)
	if !saver.Run(secondAt, node, next) {
		p.Fatalf("%s is refused after %s", second, first)
	}
	return factsOf(fault(p, saver, late))
}

var withFloors = map[string]doubt{"node": byNode, "token": byToken, "Go client": byClient}

func anyDoubt(epoch uint64) map[string]doubt {
	doubts := map[string]doubt{"earlier token": byEarlierToken(otherNode, 8000, epoch), "same node": byEarlierToken(firstNode, 300, epoch)}
	maps.Copy(doubts, withFloors)
	return doubts
}

func TestNoWriteThatIsHeldUpUndoesItsSessionsNext(t *testing.T) {
	everyPair(t, heldUp, anyDoubt(0))
}

func TestNoWriteUndoesItsSessionsNextAtANewHost(t *testing.T) {
	everyPair(t, changeOfHost, anyDoubt(1))
}

func TestNoWriteUndoesItsSessionsNextInAMerge(t *testing.T) {
	everyPair(t, split, withFloors)
}

// Another app goes on in the island that has the uncertain write, or never got it.
func TestAWriteAfterADoubtMergesWithOthersAsUsual(t *testing.T) {
	const never = "EVAL return(1) 1 k"
	for _, c := range []struct{ start, first, second, other, want string }{
		{"SET k 40", "EXPIRE k 9000", "PERSIST k", "INCR k", "map[k:41]"},
		{"INCRBY k 40", never, "EXPIRE k 500", "INCR k", "map[k:41 k ends:151]"},
		{"SET k old", "SET k own", "EXPIRE k 500", "SET k later", "map[k:later]"},
		{"SET k old", never, "EXPIRE k 500", "EXPIRE k 900", "map[k:old k ends:191]"},
		{"HSET k a 1", never, "HSET k b 2", "DEL k", "map[]"},
		{"SADD k a", never, "SADD k a", "EXPIRE k 500", `map[k ends:151 k set "a":"" 1]`},
		{"HSET k a 40 b 7", "DEL k", "HINCRBY k a 5", never, `map[k hash "a":"5" 1]`},
		{"HSET k a 1", "DEL k", "HSET k b 2", "HSET k c 3", `map[k hash "b":"2" 1 k hash "c":"3" 1]`},
		{"HSET k a 1", "PEXPIRE k 1", "HSET k b 2", "PERSIST k", `map[k hash "a":"1" 1 k hash "b":"2" 1]`}, // which finds it ended
		{"SADD k a; EXPIRE k 600", "EXPIRE k 30", "SADD k a", never, `map[k ends:160 k set "a":"" 1]`},
		{"SADD k a; EXPIRE k 600", "EXPIRE k 900", "SADD k a", never, `map[k ends:191 k set "a":"" 1]`},
		{"HSET k a 40", never, "HINCRBY k a 5", "HINCRBY k a 1", `map[k hash "a":"46" 1]`},
	} {
		p := newPairs(t, c.start)
		got := p.play(c.first, c.second, byNode, func(p *pairs, saver order.Site, first []record.Op) order.Site {
			other := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
			other.Run(secondAt+3000, otherNode, opsOf(t, c.other))
			return p.merge(saver, other)
		})
		if got.String() != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

// The other app writes before the floor. But the write in doubt made no new value, or came through another node.
func TestARenewalAfterADoubtUndoesNoOtherAppsWrite(t *testing.T) {
	p := newPairs(t, "SET k 40 EX 600")
	for how, doubt := range withFloors {
		for _, first := range []string{"EXPIRE k 900", "PERSIST k", "GETEX k EX 900", "INCR k", "ATOLL.EXEC 2 INCR k 3 EXPIRE k 900",
			"EVAL redis.call('EXPIRE',KEYS[1],900) 1 k", "SET k own"} {
			for other, want := range map[string]string{"DEL k": "", "SET k 0": "0"} {
				got := p.play(first, "EXPIRE k 900", doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
					near := heldUp(p, order.NewSite(3, startAt, p.scripts, p.start), first)
					near.Run(secondAt+300, 3, opsOf(t, other))
					return p.merge(saver, near)
				})
				if got["k"] != want || got["k ends"] != "" {
					t.Errorf("%s with the doubt of a %s, beside %s: got %v", first, how, other, got)
				}
			}
		}
	}
}

// The SET loses whole, so there is no delete to count from.
func TestAMembersCountOutlastsAnUncertainSetOfItsKey(t *testing.T) {
	const count = `k hash "a"`
	for how, doubt := range withFloors {
		p := newPairs(t, "HSET k a 40")
		p.play("SET k text", "HINCRBY k a 2", doubt, func(p *pairs, saver order.Site, first []record.Op) order.Site {
			merged := split(p, saver, first)
			for _, next := range []string{"EXPIRE k 500", "HSET k b 1", "HSET k c 1", "HDEL k b"} {
				if got := factsOf(merged); got[count] != `"42" 1` {
					t.Errorf("with the doubt of a %s, before %s: got %v", how, next, got)
				}
				merged.Run(secondAt+6000, otherNode, opsOf(t, next))
			}
			return merged
		})
	}
}

// This is an expected failure; see docs/known-issues.md. The turn gives its item a new row, which the pop cannot name.
func TestOpenAnUncertainTurnOfAListBringsBackWhatItsSessionPopped(t *testing.T) {
	for how, doubt := range withFloors {
		switch got := newPairs(t, starts["list"]).play("LMOVE k k LEFT RIGHT", "LPOP k", doubt, split); {
		case got[`k list "b"`] == "":
			t.Errorf("with the doubt of a %s, the other item is gone: %v", how, got)
		case got[`k list "a"`] == "":
			t.Errorf("with the doubt of a %s the pop holds, so this is no longer a known issue", how)
		default:
			t.Log("expected failure: the item is back")
		}
	}
}

// Histories that release 0.5.0 got wrong, and the examples of the manual. Their results follow from docs/merging.md.

package lives

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// a:add/R/50=7 adds 7 to row R on a, with a deadline if it makes the key. Rows are 0 (string), 1, 2 (hash), 3, 4 (sorted set); S is R+1.
// A ttl of 0 is none. a<b merges b into a, and a<b/3 brings just row 3. "all" is a heal, and c:off writes c off.
// A result is each row's value, and then the conflicts.
type writtenHistory struct {
	name, rows    string
	islands       int
	history, want string
}

var written = []writtenHistory{
	{"While any node stays away", "013", 4, "all " + strings.Repeat("a:add/R/50=900 c<a tick a<c ", 20) + "a:add/R/50=1 b<a a:add/R/50=2 b:expire/0/0 tick " +
		strings.Repeat("a:add/R/50=900 c<a tick a<c c<a a<c ", 20) + "a:add/R/0=4", "R=7 |"},
	{"If the maker of a carried file", "13", 3, "a:put/R/50=1 a:host tick a:put/R/50=2 b<a b:expire/0/0 a:host tick a:put/R/50=3 a:host tick a:put/R/0=4", "R=4 | 2"},
	{"If over 16 islands", "13", 18, "a:add/R/50=100 all a:expire/0/0 " + others(17, ":add/S/0=1 ") + "tick " + others(17, ":add/R/50=5 ") + "tick", "R=100 S=17 |"},
	{"After a split has cut: DEL", "3", 3, "a:put/R/0=1 all b:put/R/0=2 b:put/S/0=3 a<b/R a:del/0/0 b:expire/0/150", "S=3 |"},
	{"After a split has cut: a read, then DEL", "3", 3, "b:put/R/0=2 b:put/S/0=3 a<b/R c<a a:del/0/0 b:rem/S/0", "|"},
	{"After a split has cut: expiry", "13", 3, "a:put/R/50=1 all b:put/S/0=3 a<b/R b:expire/0/0 tick", "R=1 S=3 |"},
	{"After a split has cut: an old row under a DEL", "13", 3, "c:put/R/0=1 a<c c:put/R/0=2 b:put/R/0=4 c<b c:del/0/0 b<c/S b<a", "| 2"},
	{"Refusal: once emptied", "3", 3, "b:put/R/0=2 b:put/S/0=3 a<b/R a:rem/R/0 a:put/1/0=9", "1=9 | 3"},
	{"If three islands: overdue", "13", 3, "a:put/R/50=1 all a:add/S/0=2 b:add/S/0=4 c:expire/0/0 tick", "R=1 S=6 |"},
	{"If three islands: two new collections", "13", 3, "a:put/R/50=1 b:add/S/50=2 c:add/S/0=4 tick", "S=4 |"},
	{"If three islands: empty", "13", 3, "a:put/R/150=1 a:put/S/0=2 all a:rem/R/0 b:rem/S/0 c:put/R/0=4", "R=4 |"},
	{"If three islands: counted from nothing", "3", 3, "a:add/R/0=1 b:put/R/0=50 c<b c:del/0/0", "R=1 |"},
	{"If a string's count begins", "013", 3, "a:add/R/50=7 all tick b:add/R/50=100 tick a:add/R/150=1", "R=1 |"},
	{"If one side of a split extends", "13", 3, "a:add/R/150=100 all b:expire/0/0 b:expire/0/50 a:put/S/0=1 tick b:add/R/0=5", "R=5 |"},
	{"If a field or a score has an expired count", "013", 3, "a:add/R/0=100 all b:expire/0/50 tick b:add/R/0=5 a:add/R/0=3 all b:expire/0/50 tick b:add/R/0=20 a:expire/0/150", "R=25 | 103"},
	{"... If it had expired twice", "013", 3, "a:add/R/50=100 all a:expire/0/0 tick b:add/R/50=5 tick b:add/R/0=7 all b:add/R/0=1 all b:expire/0/50 tick b:add/R/0=20 a:expire/0/150", "R=128 |"},
	{"If a long-idle counter", "013", 3, "a:put/R/50=100 all a:expire/0/0 tick tick b:host b:add/R/0=5", "R=105 |"},
	{"If a field or a score expires twice", "013", 3, "a:add/R/50=100 all a:expire/0/0 b:add/R/0=1 c:add/R/0=2 tick b:add/R/50=10 c:add/R/50=20 tick b:add/R/0=300 c:add/R/0=400", "R=803 |"},
	{"If a counter expires on both sides", "013", 3, "a:add/R/50=1 all a:add/R/0=2 b:add/R/0=4 tick a:add/R/0=50 b<a/1 a<b/1 b<a/3 a<b/3 tick", "R=50 |"},
	{"If a site that was written off: hash", "1", 3, "a:put/R/0=1 a:put/S/0=2 all c:put/S/0=9 a:del/0/0 c:off a:tidy b<a a<b a:tidy b<a a:put/R/0=5", "R=5 | 9"},
	{"A log counts on from an older copy of its tally", "3", 3, "a:add/R/0=1 b<a a:add/R/0=2 c<a a:del/0/0 c:add/R/0=4 b:add/R/0=8 a<b a:add/R/0=16", "R=31 |"},
	{"A SET wipes the write that made a count last", "0", 3, "a:add/R/50=1 c:add/R/0=2 c<a a:add/R/0=4 c:add/R/0=8 a<c tick c:put/R/0=100 a<c", "R=100 | 5"},
	{"merging.md: DECRBY, DECRBY", "013", 3, "a:put/R/0=40 all a:add/R/0=-5 b:add/R/0=-3", "R=32 |"},
	{"merging.md: SET, DECRBY", "013", 3, "a:put/R/0=40 all a:put/R/0=50 b:add/R/0=-3", "R=50 | 37"},
	{"merging.md: SET and DECR twice", "013", 3, "a:put/R/0=40 all a:put/R/0=50 a:add/R/0=-1 b:put/R/0=60 b:add/R/0=-2", "R=58 | 49"},
	{"merging.md: DEL, DECRBY", "01", 3, "a:put/R/0=40 all a:del/0/0 b:add/R/0=-3", "| 37"},
	{"merging.md: a later add survives a string's DEL", "3", 3, "a:put/0/0=1 b:put/R/0=2 a:del/0/0 b:put/S/0=3", "S=3 | 2"},
	{"merging.md: a deleted set gives no deadline", "3", 3, "a:put/R/0=1 all a:del/0/0 a:put/S/0=2 b:expire/0/50 tick", "S=2 |"},
}

func others(n int, do string) (s string) {
	for i := range n {
		s += string(rune('b'+i)) + do
	}
	return s
}

// play gives the result, and the most siblings that the first island's head had.
func play(history string, order []int, eager bool) (result string, most int) {
	w, amounts := newWorld(len(order), eager), map[int]int{}
	heal := func(order []int) (steps []step) {
		for _, i := range slices.Concat(order[1:], order[1:]) {
			steps = append(steps, meet(order[0], i)...)
		}
		return steps
	}
	for _, word := range strings.Fields(history + " end") {
		steps, s := []step(nil), step{at: int(word[0] - 'a')}
		var n, to int
		switch verb, rest, _ := strings.Cut(word[2:], "/"); {
		case word == "end" && w.off >= 0:
			w.off, steps = logs, heal(order) // it is back, and chores wait for it again
		case word == "end" || word == "all":
			steps = heal(order)
		case word == "tick":
			steps = []step{{is: wait}}
		case word[1] == '<':
			n, _ = fmt.Sscan(rest, &to)
			steps = []step{{merge + n, s.at, int(word[2] - 'a'), command{row: to}}}
		case verb == "off":
			w.off = s.at
		case verb == "host" || verb == "tidy":
			steps = []step{{is: map[string]int{"host": newHost, "tidy": tidy}[verb], at: s.at}}
		default:
			fmt.Sscanf(rest, "%d/%d=%d", &s.row, &s.ttl, &n)
			if s.do, amounts[len(w.log)] = slices.Index([]string{"put", "add", "rem", "del", "expire"}, verb), n; s.ttl == 0 {
				s.ttl = forever
			}
			steps = []step{s}
		}
		if fault := w.all(steps...); fault != "" {
			return fault, 0
		}
		most = max(most, len(where(w.isles[0].head.sibs, func(s *sib) bool { return s.kind == life })))
	}
	sum := func(s set) (n int) {
		for _, i := range each(s) {
			n += amounts[i]
		}
		return n
	}
	v, shown, _ := w.seen(order[0])
	for r, value := range v.value {
		if value != 0 {
			result += fmt.Sprintf("%d=%d ", r, sum(value))
		}
	}
	result += "|"
	lost := slices.Concat(append(v.lost[:], w.isles[order[0]].history)...)
	slices.Sort(lost)
	for _, l := range slices.Compact(lost) { // a loser that is shown again, or is part of a later one, is not listed
		if l&^shown != 0 && !slices.ContainsFunc(lost, func(m set) bool { return m != l && l&^m == 0 }) {
			result += fmt.Sprint(" ", sum(l))
		}
	}
	return result, most
}

// fault plays h on each of its rows, with each island as the hub, both ways round, and with and without chores.
func (h writtenHistory) fault() string {
	for _, r := range h.rows {
		fill := strings.NewReplacer("R", string(r), "S", string(r+1)).Replace
		for n := range 4 * h.islands {
			var order []int
			for i := range h.islands {
				order = append(order, (n/4+i*(1+n%2*(h.islands-2)))%h.islands)
			}
			eager := n/2%2 == 0
			if got, _ := play(fill(h.history), order, eager); got != fill(h.want) {
				return fmt.Sprint("got ", got, " on row ", string(r), order, eager)
			}
		}
	}
	return ""
}

func TestWrittenHistories(t *testing.T) {
	t.Parallel()
	for _, h := range written {
		if h.islands > 5 && testing.Short() {
			continue
		}
		if fault := h.fault(); fault != "" {
			t.Errorf("%s: %s; want %s", h.name, fault, h.want)
		}
	}
}

// One island is dead, and another comes and goes through 40 expiries.
func TestAnAbsentIslandHoldsBackOnlyTheLivesThatItLeftWith(t *testing.T) {
	if _, lives := play(strings.ReplaceAll(written[0].history, "R", "0"), []int{0, 1, 2, 3}, true); lives > 3 {
		t.Errorf("the key held %d lives", lives)
	}
}

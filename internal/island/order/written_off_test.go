package order

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"atoll/internal/data/record"
	"atoll/test/lives"
)

// A strayWorld has two islands, each with a host and another keeper. If the north has written the south off, it drops and frees without it.
type strayWorld struct {
	*islands
	writtenOff bool
	now        int
	amount     int64
	// untold has the north's writes that the south has not had. One that has expired and been dropped is on no node any more.
	untold, northern int64
}

const north, south, northKeeper, southKeeper = 0, 1, 2, 3

func newStrayWorld(writtenOff bool) *strayWorld {
	return &strayWorld{islands: newIslands(4).(*islands), writtenOff: writtenOff, now: 1, amount: 1}
}

// tick keeps off the times at which islands.do adds pins.
func (w *strayWorld) tick() int {
	w.now += 3
	return w.now
}

func (w *strayWorld) fetch(at, from int) {
	logSite{site: w.sites[at]}.takeParcel(logSite{site: w.sites[from]})
	w.sites[at].store.ListRenewed()
}

// follow gives the keepers what their hosts have.
func (w *strayWorld) follow() {
	w.fetch(northKeeper, north)
	w.fetch(southKeeper, south)
}

func (w *strayWorld) tidy(at int, holders *record.Holders) {
	s := w.sites[at]
	for range 5 {
		w.do(at, w.now, record.Op{Kind: record.End, Key: mergedKey})
		w.do(at, w.now, s.chores(holders)...)
		w.do(at, w.now, s.store.Orphans(1<<20)...)
	}
}

// drop and free are the work of a north that waits for nobody.
func (w *strayWorld) drop() {
	s := w.sites[north]
	for range 3 {
		w.tidy(north, &record.Holders{Here: s.held})
	}
}

func (w *strayWorld) free(reaps bool) {
	s := w.sites[north]
	for range 2 { // a head waits for its rows
		for range 8 {
			w.do(north, w.now, s.store.Floor().Next(s.held, modelEpoch+int64(w.now)+1).Op())
		}
		keys, _, _ := s.store.Freeable(0, 100, nil)
		for _, key := range keys {
			w.do(north, w.now, record.Op{Kind: record.Free, Key: key})
		}
	}
	if w.do(north, w.now, s.store.Floor().Next(s.held, modelEpoch+int64(w.now)+1).Op()); reaps {
		s.store.ReapNow()
	}
}

func (w *strayWorld) heal(first, second int) {
	w.fetch(first, second)
	w.fetch(second, first)
	for range 3 {
		w.follow()
		for at := range w.sites {
			w.do(north, w.now, w.sites[at].store.Orphans(1<<20)...)
		}
		w.tidy(north, new(record.Holders))
		w.fetch(south, north)
	}
	w.follow()
}

// play runs one step, such as "s put 3" or "n expire 20". The numbers are the model's rows, and times from now.
func (w *strayWorld) play(step string) {
	var who, verb string
	var n int
	_, _ = fmt.Sscan(step, &who, &verb, &n) // some have no number
	at, now := strings.Index("ns", who), w.tick()
	if at == north && (verb == "put" || verb == "add") {
		if w.untold, w.northern = w.untold|w.amount, w.northern|w.amount; verb == "add" {
			w.untold = w.northern // a new count takes the place of a dropped one
		}
	}
	switch verb {
	case "put":
		w.Put(at, n, w.amount, now, 0)
		w.amount *= 2
	case "add":
		w.Add(at, n, w.amount, now, 0)
		w.amount *= 2
	case "remove":
		w.Remove(at, n, now)
	case "delete":
		w.Delete(at, now)
	case "expire":
		w.Expire(at, now, now+n)
	case "persist":
		w.Expire(at, now, 0)
	case "waits":
		w.now += 3 * n
		w.tidy(at, new(record.Holders))
	case "shares": // before the split, so every world may free
		w.fetch(south, north)
		if w.untold = 0; n > 0 {
			w.drop()
			w.free(true)
			w.fetch(south, north)
		}
	case "drops", "frees":
		if w.tidy(north, new(record.Holders)); w.writtenOff {
			if w.drop(); verb == "frees" {
				w.free(n > 0)
			}
		}
	case "hears": // a file has come, and the reply is still on its way
		w.fetch(north, south)
		w.tidy(north, new(record.Holders))
	case "lists":
		w.withLists = true
	case "heals":
		w.heal(at, north+south-at)
	}
	w.follow()
}

// playStray gives what a story ends with, or else how its keepers differ.
func playStray(story string, writtenOff bool) (a lives.Answer, untold int64, fault string) {
	w := newStrayWorld(writtenOff)
	for step := range strings.SplitSeq(story, ";") {
		w.play(step)
	}
	for at, s := range w.sites {
		if own, host := s.store.Stats(), w.sites[north].store.Stats(); own.Fingerprint != host.Fingerprint || s.store.OrphanCount() > 0 {
			fault = fmt.Sprintf("keeper %d differs from the host", at)
		}
	}
	a = w.Read(north, w.now)
	if other := w.Read(south, w.now); other != a {
		fault = fmt.Sprintf("the north has %+v, and the south %+v", a, other)
	}
	a.Version = ""
	return a, w.untold, fault
}

func strayStory(seed int) string {
	r := rand.New(rand.NewPCG(uint64(seed), 62))
	rows := [][]int{{0}, {1, 2}, {3, 4}, {0, 1, 2}, {0, 3, 4}, {0, 1, 2, 3, 4}}[r.IntN(6)]
	write := func(who string) string {
		row := rows[r.IntN(len(rows))]
		verbs := []string{fmt.Sprint("put ", row), fmt.Sprint("put ", row), fmt.Sprint("add ", row), fmt.Sprint("remove ", row), "delete", fmt.Sprint("expire ", 2+3*r.IntN(8)), "persist", "waits 8"}
		if row == 0 {
			verbs[3] = "delete"
		}
		return who + " " + verbs[r.IntN(len(verbs))]
	}
	var steps []string
	for range r.IntN(4) {
		steps = append(steps, write("n"))
	}
	steps = append(steps, fmt.Sprint("n shares ", r.IntN(2)))
	for range 1 + r.IntN(3) {
		for range 1 + r.IntN(3) {
			steps = append(steps, write([]string{"n", "s"}[r.IntN(2)]))
		}
		steps = append(steps, []string{"n drops", "n frees 0", "n frees 1", "n waits 8; n frees 1"}[r.IntN(4)])
	}
	steps = append(steps, []string{"n heals", "s heals", "n hears; s heals", "n hears; " + write("s") + "; n heals"}[r.IntN(4)])
	if r.IntN(3) == 0 {
		steps = append(steps, "n frees 1; n heals")
	}
	return []string{"", "n lists; "}[r.IntN(2)] + strings.Join(steps, "; ")
}

func shownBy(a lives.Answer) (amounts int64) {
	for _, value := range a.Values {
		amounts |= value
	}
	return amounts
}

// strayFault compares a story with the same one without a write-off. Each write has a bit of its own. Some stories may differ in
// what shows and what is listed: a renewed value goes to the history, and a count from nothing ranks at the floor's time.
// An open fault loses nothing and parts no keepers: a write has missed a deadline, an emptying or a string that was freed.
func strayFault(story string) (fault string, open bool) {
	want, untold, fault := playStray(story, false)
	got, _, strayed := playStray(story, true)
	_, apart, _ := strings.Cut(story, "shares")
	southWrote := strings.Contains(apart, "s put") || strings.Contains(apart, "s add")
	renews := strings.Contains(apart, "s expire") || strings.Contains(apart, "s persist")
	switch kept := shownBy(got) | got.Conflicts; {
	case fault+strayed != "":
		return fault + strayed, false
	case shownBy(want)&^kept&^untold != 0:
		fault = "a value is lost"
	case strings.Contains(apart, "n add"):
	case want.Conflicts&^kept&^untold != 0 && !strings.Contains(story, "expire"):
		fault = "a loser is not listed"
	case shownBy(got)&^shownBy(want) != 0:
		fault, open = "a value is back", southWrote
	case (got.Values != want.Values || got.Deadline != want.Deadline) && !renews:
		fault, open = "the key differs", southWrote
	case got != want && !strings.Contains(apart, "; s "):
		fault = "an old copy has changed the history"
	}
	if fault == "" {
		return "", false
	}
	return fmt.Sprintf("%s: it ends with %+v, and with no write-off %+v", fault, got, want), open
}

func TestAWrittenOffIslandLosesNothingAndAllKeepersAgree(t *testing.T) {
	explore(t, *explored/8, func(seed int) string {
		story := strayStory(seed)
		if fault, open := strayFault(story); open {
			t.Logf("expected failure: %s: %s", story, fault)
		} else if fault != "" {
			return story + ": " + fault
		}
		return ""
	})
}

func TestAWrittenOffIslandMergesByTheUsualRules(t *testing.T) {
	for _, story := range []string{
		// The first field has the dot of its hash's token.
		"n put 1; n put 2; n shares; n remove 1; n frees 1; s heals",
		// A string that loses to a freed delete leaves a head, or a count that has ended.
		"n put 3; n put 0; n shares 1; s put 0; n delete; n frees 1; n heals",
		"n add 0; n shares 1; s expire 2; s waits 2; n delete; n frees 1; s add 0; n heals",
		// An expiry that was freed ends no later count.
		"n put 0; n expire 2; n waits 2; n shares; s add 0; n frees 1; n heals",
		// The chores of a dropped life wipe the members that a renewal has kept, before they are freed or after.
		"n put 3; n expire 14; n shares; s persist; n waits 8; n drops; s heals",
		"n put 1; n expire 14; n shares; s persist; n waits 8; n frees 1; s heals",
		// A member meets a removal that has been freed.
		"n put 4; n shares; s put 3; n put 3; n remove 3; n frees 1; n heals",
		// The south goes on writing while the reply to its file is on its way.
		"n put 3; n shares; n expire 2; n waits 2; n frees 1; s put 4; n hears; s expire 20; n heals",
		// A copy that is only old lists nothing of a collection that has expired since.
		"n put 3; n expire 14; n shares; n waits 8; n frees 1; n heals",
	} {
		if fault, _ := strayFault(story); fault != "" {
			t.Errorf("%s: %s", story, fault)
		}
	}
}

// These are expected failures; see docs/known-issues.md.
func TestOpenAWrittenOffIslandsWritesMissWhatWasFreed(t *testing.T) {
	for _, story := range []string{
		// Members miss a string, a deadline and an emptying.
		"n shares; s put 1; n put 0; n delete; n frees 1; n heals",
		"n put 3; n shares; s put 4; n expire 2; n waits 2; n frees 1; n heals",
		"n put 1; n shares; s put 2; n remove 1; n frees 1; s heals",
		// A string that has lost beside an old head is renewed while the reply to the south's file is on its way.
		"n shares; s put 2; s put 0; n put 0; n delete; n frees 1; n hears; s expire 20; n heals",
	} {
		if fault, open := strayFault(story); open {
			t.Logf("expected failure: %s: %s", story, fault)
		} else {
			t.Errorf("%s no longer fails as it did: %s", story, fault)
		}
	}
}

// This is an expected failure; see docs/known-issues.md.
func TestOpenAWrittenOffIslandsMemberMissesAFreedPersist(t *testing.T) {
	const story = "n lists; n put 3; n expire 23; n add 4; n shares 1; s put 3; n persist; n delete; n frees 1; n remove 4; " +
		"s expire 5; n delete; n frees 1; n hears; s delete; n heals; n frees 1; n heals"
	if fault, _ := strayFault(story); strings.HasPrefix(fault, "a value is lost") {
		t.Log("expected failure:", fault)
	} else {
		t.Errorf("it no longer fails as it did: %s", fault)
	}
}

func TestAFreedStringBeatsNoCollectionThatFollowsAClocksSetBack(t *testing.T) {
	w := newStrayWorld(true)
	for _, step := range []string{"n waits 1000", "n put 0", "n delete", "n frees 1"} {
		w.play(step)
	}
	w.do(north, w.now, (&record.Floor{Era: 1}).Op())
	w.now, w.sites[north].turns = 1, turns{}
	w.play("n put 3")
	if w.play("n drops"); shownBy(w.Read(north, w.now)) != 2 {
		t.Errorf("it has %+v", w.Read(north, w.now))
	}
}

// This is an expected failure; see docs/known-issues.md.
func TestOpenAWrittenOffIslandsRenewalBringsNothingBack(t *testing.T) {
	if got, _, _ := playStray("n put 3; n expire 14; n shares; s persist; n waits 8; n frees 1; s heals", true); shownBy(got) == 0 && got.Conflicts == 1 {
		t.Log("expected failure: the member is only in the history")
	} else {
		t.Errorf("it ends with %+v", got)
	}
}

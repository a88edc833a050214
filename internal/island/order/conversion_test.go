package order

import (
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/klauspost/compress/zstd"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
)

var oldHistories = flag.String("old-histories", "testdata/old_histories.gob.gz", "what release 0.5.0 made of some random histories")

// An oldHistory is one key's, on three islands of release 0.5.0. The generator is beside the file. Each write is one bit of a value.
type oldHistory struct {
	Steps  string
	Exact  bool // nothing may differ
	Now    int64
	Ended  writeSet // the writes from before a deadline that has passed
	Apart  [3]oldIsland
	Merged oldIsland
}

// An oldIsland is what a store exported, and what it showed.
type oldIsland struct {
	Held          []byte
	Chunks        [][]byte
	Shown, Listed writeSet
	Deadline      int64
	Version       string
}

func readOldHistories(t testing.TB) (all []oldHistory) {
	file, err := os.Open(*oldHistories)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(unzipped).Decode(&all)
	}
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// convert gives a new host, with all that some islands had.
func convert(t *testing.T, origin frontier.Origin, now *int64, islands ...oldIsland) *teller {
	s := &teller{site: newSite(origin, now)}
	s.Lacks = s.lacks
	for _, old := range islands {
		for _, chunk := range old.Chunks {
			if err := s.store.Import(chunk); err != nil {
				t.Fatal(err)
			}
		}
		s.held = s.held.Union(frontier.Read(wire.NewReader(old.Held)))
		s.store.Holds(s.held)
		s.lists()
	}
	return s
}

// lists gives the conflicts, which then are not just passing by.
func (s *teller) lists() writeSet {
	listed := s.conflicts()
	for range 4 {
		s.store.Review(s.held, true)
	}
	return listed
}

// afterChores is what s shows once its host has nothing left to do, while others are away or once all have been heard.
func (s *teller) afterChores(heard bool) (o oldIsland) {
	for range 4 {
		s.doAny([]record.Op{{Kind: record.End, Key: mergedKey}})
		s.doAny(s.store.Orphans(1 << 20))
		var holders record.Holders
		if heard {
			holders.Here = s.held
		}
		s.doAny(s.chores(&holders))
	}
	o.Shown, _ = s.shown()
	o.Listed, o.Deadline, o.Version = s.lists(), s.store.State(mergedKey).Deadline(), s.store.Inspect(mergedKey).Version
	return o
}

// judge allows a value to be a conflict, or the reverse. It holds today's rules only to what some island still had, since the old merge could bring expired writes back.
func (h *oldHistory) judge(was, is oldIsland) string {
	var shown, listed writeSet
	for _, o := range h.Apart {
		shown, listed = shown|o.Shown, listed|o.Listed
	}
	kept := is.Shown | is.Listed
	switch {
	case was.Shown&shown&^kept != 0:
		return fmt.Sprintf("has lost %b", was.Shown&shown&^kept)
	case was.Listed&(shown|listed)&^h.Ended&^kept != 0:
		return fmt.Sprintf("no longer lists %b", was.Listed&^kept)
	case is.Shown&^(was.Shown|was.Listed|shown|h.Ended) != 0:
		return fmt.Sprintf("has brought %b back", is.Shown&^was.Shown)
	case h.Exact && (is.Shown != was.Shown || is.Listed != was.Listed):
		return fmt.Sprintf("shows %b and lists %b, for %b and %b", is.Shown, is.Listed, was.Shown, was.Listed)
	case is.Shown != 0 && is.Version < was.Version:
		return fmt.Sprintf("has the version %s after %s", is.Version, was.Version)
	}
	return ""
}

func TestOldIslandsConvertApartAndThenJoinAsTheyWouldHave(t *testing.T) {
	t.Parallel()
	var views, otherValues, otherLists int
	for _, h := range readOldHistories(t) {
		now := h.Now - 2
		check := func(who string, was, is oldIsland) {
			if fault := h.judge(was, is); fault != "" {
				t.Errorf("%s %s: %s", who, fault, h.Steps)
			}
			if views++; is.Shown != was.Shown || is.Shown != 0 && is.Deadline != was.Deadline {
				otherValues++
			} else if is.Listed != was.Listed {
				otherLists++
			}
		}
		merged, joined := convert(t, 10, &now, h.Merged), convert(t, 10, &now, h.Apart[:]...)
		check("the merged island", h.Merged, merged.afterChores(true))
		h.Merged.Version = "" // the old host wrote in its merge
		check("the join", h.Merged, joined.afterChores(true))

		var first *teller
		for i, old := range h.Apart {
			s := convert(t, frontier.Origin(11+i), &now, old)
			if check("abc"[i:i+1], old, s.afterChores(false)); i == 0 {
				first = s
				continue
			}
			_ = s.store.ExportNotes(first.held, first.store.Import) // nothing is on a disk
			first.merge(s.site)
			first.store.Holds(first.held)
			first.doAny(first.store.Orphans(1 << 20))
		}
		check("the merge after chores", h.Merged, first.afterChores(true))
	}
	// Listing everything as a conflict would satisfy the judge. journal/decisions/converting-old-data.md says why a few differ.
	if t.Logf("of %d views, %d have another value, and %d other conflicts", views, otherValues, otherLists); otherValues*800 > views || otherLists*80 > views {
		t.Error("that is too many")
	}
}

// This is an expected failure; see docs/known-issues.md. No merge is left to do, so a store should show just what it showed.
func TestOpenAKeyThatBothSidesWroteShowsAnotherValueAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	differ := 0
	for _, h := range readOldHistories(t) {
		now := h.Now - 2
		was, is := h.Merged, convert(t, 10, &now, h.Merged).afterChores(true)
		if is.Shown != was.Shown || is.Shown != 0 && is.Deadline != was.Deadline || was.Listed&^(is.Listed|is.Shown) != 0 {
			differ++
			t.Logf("expected failure: it shows %b and lists %b, for %b and %b: %s", is.Shown, is.Listed, was.Shown, was.Listed, h.Steps)
		}
	}
	if differ == 0 {
		t.Error("none differs: try new histories, and take it off the known issues")
	}
}

// Old bytes can come from anywhere, in a carried file.
func FuzzOldChunks(f *testing.F) {
	for _, h := range readOldHistories(f)[:200] {
		for _, chunk := range h.Merged.Chunks {
			if body, err := zstd.DecodeTo(nil, chunk[1:]); err == nil {
				chunk = append([]byte{1}, body...)
			}
			f.Add(chunk)
		}
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		now := int64(2000)
		s, copied := convert(t, 10, &now), convert(t, 11, &now)
		if s.store.Import(chunk) != nil {
			return
		}
		s.store.Inspect(mergedKey)
		if err := s.store.Export(nil, copied.store.Import); err != nil {
			t.Fatalf("what has converted cannot be read: %v", err)
		}
	})
}

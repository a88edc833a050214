package cache

import (
	"testing"

	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/wire"
	"atoll/internal/storage/store"
)

// tellSaved tells n of the other side's write to a key, which is earlier than any of the site's.
func (n *node) tellSaved(key string, seq uint64) {
	dot := frontier.Dot{Origin: 2, Seq: seq}
	state, _, _ := record.State{}.Apply(record.Op{Kind: record.Set, Value: []byte("theirs")}, record.Write{Dot: dot, Stamp: 1})
	msg := wire.AppendBytes(wire.AppendBytes(state.Past().Append(nil), key), []byte(new(record.ReadingMaker).Of(state)))
	if err := n.OnSaved(n.site.now, wire.NewReader(msg)); err != nil {
		n.site.t.Fatal(err)
	}
}

// valuesIn gives those of a read, by key.
func (n *node) valuesIn(r Read) map[string]string {
	values := map[string]string{}
	r.Deadline, r.Done = n.site.now+patience, func(a Answer) {
		if a.Refusal.Given() {
			n.site.t.Error(a.Refusal)
		}
		for i, info := range a.Infos {
			values[string(r.Keys[i])] = string(info.Value)
		}
		for i := 0; a.Page != nil && i < len(a.Page.Entries); i++ {
			value, _ := a.Page.Entries[i].State.Value(nil)
			values[string(a.Page.Entries[i].Key)] = string(value)
		}
	}
	n.Read(n.site.now, &r)
	n.site.run(patience + stepTime)
	return values
}

func TestWordOfALosingWriteTakesNoKeyBack(t *testing.T) {
	key, all := [][]byte{[]byte("k")}, glob.NewSet("*")
	for name, r := range map[string]Read{
		"get":   {Keys: key},
		"mget":  {Keys: key, Atomic: true},
		"peek":  {Keys: key, Peek: true},
		"scan":  {Query: &store.Query{Listing: store.Keys, Match: all, Limit: 10}},
		"watch": {Query: &store.Query{Listing: store.Changes, Match: all, Limit: 10, At: store.Nowhere}},
	} {
		s := newSite(t, DefaultMemory)
		s.first.want("k", "old")
		s.first.tellSaved("k", 1)
		if got := s.first.valuesIn(r)["k"]; got != "old" {
			t.Errorf("a %s gives %q", name, got)
		}
	}
}

func TestAScanListsAKeyThatIsKnownOnlyByWord(t *testing.T) {
	s := newSite(t, DefaultMemory)
	for i, key := range []string{"a", "b"} {
		s.first.tellSaved(key, uint64(i+1))
		s.first.want(key, "theirs")
		if got := s.first.valuesIn(Read{Query: &store.Query{Listing: store.Keys, Match: glob.NewSet("*"), Limit: 10}}); got[key] != "theirs" {
			t.Errorf("a read has shown %s, and a scan gives %v", key, got)
		}
	}
}

func TestAPageOfChangesGainsOnlyTheKeysThatItLacks(t *testing.T) {
	n, keys := newSite(t, DefaultMemory).first, []string{"a", "b", "c", "d"}
	for i, key := range keys {
		n.tellSaved(key, uint64(i+1))
	}
	var page Page
	for _, key := range []string{"d", "c", "a"} {
		page.Entries = append(page.Entries, store.Entry{Key: []byte(key)})
	}
	n.addAhead(&page, &store.Query{Listing: store.Changes, Match: glob.NewSet("*")}, keys, nil, nil)
	got := ""
	for _, e := range page.Entries {
		got += string(e.Key)
	}
	if got != "dcab" {
		t.Errorf("the page has the keys %s", got)
	}
}

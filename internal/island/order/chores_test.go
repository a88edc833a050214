package order

import (
	"testing"

	"atoll/internal/data/record"
)

func (s logSite) onMember(t record.Type, kind record.Kind, name, value string) {
	s.do(record.OpenOp(t, mergedKey, 1), record.Op{Kind: kind, Key: record.AppendRowKey(nil, t, mergedKey, name), Value: []byte(value)})
}

// Both sites make the key. The south's deadline reaches the north only after the north's chores.
func TestAChoreDoesNotPutOneSidesMembersUnderTheOthersDeadline(t *testing.T) {
	for name, write := range map[string]func(logSite){
		"a common member": func(s logSite) { s.onMember(record.TypeSet, record.Set, "a", "") },
		"a common removal": func(s logSite) {
			s.onMember(record.TypeSet, record.Set, string(rune('a'+s.next.Origin>>40)), "")
			s.onMember(record.TypeSet, record.Set, "a", "")
			s.onMember(record.TypeSet, record.Del, "a", "")
		},
		"a stream": func(s logSite) { s.write("XADD k * n 1") },
	} {
		sites := newLogSites(2)
		north, south := sites[0], sites[1]
		write(north)
		write(south)
		north.merge(south.site)
		north.tidy()
		south.do(record.Op{Kind: record.Expire, Key: mergedKey, Timing: record.After, Delta: 100})
		*south.stamp += 200
		south.do(record.Op{Kind: record.End, Key: mergedKey})
		north.merge(south.site)
		north.do(record.Op{Kind: record.End, Key: mergedKey})
		if index, head, _ := north.store.Members(mergedKey); !head.Exists || index.Len() == 0 {
			t.Errorf("with %s, the north's collection has gone", name)
		}
	}
}

func TestAChoreDoesNotBringADeletedStreamBack(t *testing.T) {
	for _, tender := range []int{0, 2} { // one that has written the stream, and one that has not
		for _, addsAgain := range []bool{false, true} {
			sites := newLogSites(3)
			host, south := sites[tender], sites[1]
			sites[0].write("XADD k * n 1")
			south.write("XADD k * n 2")
			south.merge(sites[0].site)
			if addsAgain {
				sites[0].write("XADD k * n 3")
			}
			host.merge(sites[0].site)
			host.merge(south.site)
			host.tidy()
			south.do(record.Op{Kind: record.Del, Key: mergedKey})
			south.merge(host.site)
			south.tidy()
			if info := south.store.Inspect(mergedKey); info.Exists != addsAgain || south.store.HasCollections() != addsAgain || len(info.Conflicts) > 0 {
				t.Errorf("site %d tends, and an entry is unseen: %v. The key is %+v", tender, addsAgain, info)
			}
		}
	}
}

func TestAMembersConflictOutlastsADelThatSawOnlyTheLoser(t *testing.T) {
	sites := newLogSites(3)
	a, b, c := sites[0], sites[1], sites[2]
	a.onMember(record.TypeSortedSet, record.Set, "pier", "35")
	c.onMember(record.TypeSortedSet, record.Set, "pier", "38")
	b.merge(a.site)
	b.merge(c.site)
	b.store.Review(b.held, true)
	a.do(record.Op{Kind: record.Del, Key: mergedKey})
	if b.merge(a.site); b.losers(0) != "35" {
		t.Errorf("the conflicts are %q", b.losers(0))
	}
}

func TestAPendingEntryThatASplitHoldsBackIsNotCalledDeleted(t *testing.T) {
	sites := newLogSites(2)
	north, south := sites[0], sites[1]
	south.write("XGROUP CREATE k g 0 MKSTREAM")
	north.merge(south.site)
	south.write("XADD k * n 1")
	south.write("XREADGROUP GROUP g ann STREAMS k >")
	delivery := (*south.all)[len(*south.all)-1]
	north.store.Apply(delivery)
	north.held = north.held.Add(delivery.Range)
	if got := north.write("XREADGROUP GROUP g ann STREAMS k 0"); len(got) > 0 {
		t.Errorf("the consumer got %v", got)
	}
}

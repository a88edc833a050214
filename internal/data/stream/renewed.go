package stream

import "strings"

// A stream can expire and begin again in one island, while another renews it. The first one's readers have had the
// old entries, or those were gone before they came. So its new run names the last of them, and no replay repeats them.

// hadMark and an entry's name end the row of such a run. It needs feature level 2.
const hadMark = "had:"

func hadIn(field string) (last ID) {
	if name, ok := strings.CutPrefix(field, hadMark); ok {
		last = named(name)
	}
	return last
}

// addExpired adds to all that a tip stands for the entries that had expired before it.
func (s *stream) addExpired(seen map[uint64]ID) {
	for had := s.hadBefore(seen); had != (ID{}); {
		earlier := map[uint64]ID{}
		s.graph().missed(had, earlier, nil)
		s.graph().missed(had, seen, nil)
		if next := s.hadBefore(earlier); had.after(next) {
			had = next
		} else {
			return
		}
	}
}

// hadBefore gives the entry that all the first of some runs name. It is 0-0 unless their own entries are later, since a reader from 0 could else start in them.
func (s *stream) hadBefore(runs map[uint64]ID) (had ID) {
	oldest := lastID
	for tag := range runs {
		r := s.graph().byTag[tag]
		if r == nil || len(r.after) == 0 && (r.had == ID{} || had != ID{} && had != r.had) {
			return ID{}
		} else if len(r.after) == 0 {
			had = r.had
		}
		if id, ok := first(s.inRun(beforeRun(tag))); ok {
			oldest = earlier(oldest, id)
		}
	}
	if !oldest.after(had) {
		return ID{}
	}
	return had
}

// PastEntries is above the name of every entry, and below all others.
const PastEntries = ":"

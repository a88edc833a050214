package store

// searchWork ends a page of Conflicted, after the key at which it is passed. It is about 0.15 s.
const searchWork = 150_000

// A Search reads a page in turns, since one of Conflicted needs the histories of its keys.
type Search struct {
	Page Page // whole once Turn has reported true
	Err  error

	store    *Store
	suspects []Entry
	current  *Inspection
	work     int
}

// BeginSearch takes a bounded time, and reads no disk. A sorted listing has all
// keys that were there when Sort last reported true.
func (s *Store) BeginSearch(q Query) *Search {
	search := &Search{Page: s.page(q), store: s}
	if q.Listing == Conflicted {
		search.suspects, search.Page.Entries = search.Page.Entries, nil
	}
	return search
}

// Query is a whole Search, however long that takes.
func (s *Store) Query(q Query) (Page, error) {
	search := s.BeginSearch(q)
	for !search.Turn() {
	}
	return search.Page, search.Err
}

// Done reports whether no Turn is needed.
func (s *Search) Done() bool { return len(s.suspects) == 0 }

// Turn drops some suspects that have no conflict, and reports whether it has looked at all. It may read the disk.
func (s *Search) Turn() (done bool) {
	for until := s.work + turnBlocks*blockWork; !s.Done() && s.work < until; s.current = nil {
		if s.current == nil {
			s.current = s.store.BeginInspection(s.suspects[0].Key, Part{Count: true, any: true})
		}
		if !s.current.Turn() {
			break
		}
		if s.Err = s.current.Err; s.Err != nil {
			s.Page, s.suspects = Page{}, nil
			break
		}
		if s.current.Count > 0 {
			s.Page.Entries = append(s.Page.Entries, s.suspects[0])
		}
		if s.suspects, s.work = s.suspects[1:], s.work+s.current.Work(); s.work >= searchWork && !s.Done() {
			s.Page.More, s.Page.Next, s.suspects = true, s.suspects[0].Key, nil
		}
	}
	return s.Done()
}

package store

import "math/rand/v2"

// sample draws rows until it finds a key that has a value. If those are too few, it goes through all rows from
// one that the query's At picks, which favours a key that follows many deleted ones.
// If it has to stop first, the page's At says where to go on, and how many rows it has looked at.
func (s *Store) sample(p *pager) {
	defer s.mu.read().RUnlock()
	at, rows := p.At, s.states.rows.len
	for random := rand.New(rand.NewPCG(at.Next, 0)); at.Rows == 0 && rows > 0 && p.work < pageWork/2; {
		if p.takes(random.IntN(rows)) {
			return
		}
	}
	for ; at.Rows < rows && (p.work < pageWork || at.Rows == 0); at.Next, at.Rows = at.Next+1, at.Rows+1 {
		if row := int(at.Next % uint64(rows)); (!s.states.members.has(row) || row%64 == 0) && p.takes(row) { // members cost little to pass
			return
		}
	}
	p.page.At, p.page.More = at, at.Rows < rows
}

// takes offers a row, and keeps it only if it has a value.
func (p *pager) takes(row int) bool {
	if e := p.offer(row); e == nil || e.Event.Removes() {
		p.page.Entries = p.page.Entries[:0]
	}
	return len(p.page.Entries) > 0
}

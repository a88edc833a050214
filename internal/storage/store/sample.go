package store

// sample looks at rows from one that the query's At picks, until it finds a key that has a value.
// If it has to stop first, the page's At says where to go on, and how many rows it has looked at.
func (s *Store) sample(p *pager) {
	defer s.mu.read().RUnlock()
	at, rows := p.At, s.states.rows.len
	for ; at.Rows < rows && p.work < pageWork; at.Next, at.Rows = at.Next+1, at.Rows+1 {
		if row := int(at.Next % uint64(rows)); s.states.members.has(row) && row%64 != 0 { // these cost little to pass
			continue
		} else if e := p.offer(row); e != nil && !e.Event.Removes() {
			return
		}
		p.page.Entries = p.page.Entries[:0]
	}
	p.page.At, p.page.More = at, at.Rows < rows
}

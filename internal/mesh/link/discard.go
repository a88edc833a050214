package link

// Discard takes the unwanted messages of a class out of its queue, but for any of which a part has been sent.
func (e *Endpoint) Discard(peer string, class Class, unwanted func(msg []byte) bool) {
	l := e.linkTo(peer)
	if l == nil {
		return
	}
	s := &l.out[class]
	s.end = s.sent
	for range s.messages.len() {
		if m := s.messages.pop(); m.offset < s.sent {
			s.messages.push(m)
			s.end = m.end()
		} else if !unwanted(m.data) {
			s.push(m.at, m.data, m.pool)
		} else if m.pool != nil {
			m.pool.made--
		}
	}
}

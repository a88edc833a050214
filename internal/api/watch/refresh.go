package watch

import "slices"

// places finds a key's value in a watcher's queue. It is filled only when updates come for a queue that is not empty.
type places struct {
	byKey map[string]int
	// These count from when the queue was last empty, as do the places.
	taken, listed int
}

func (p *places) take(u *Update) {
	if p.taken++; p.byKey != nil && u.Kind == Changed && p.byKey[string(u.Key)] < p.taken {
		delete(p.byKey, string(u.Key))
	}
}

func (p *places) list(queue []*Update) {
	if p.byKey == nil {
		p.byKey = map[string]int{}
	}
	for p.listed = max(p.listed, p.taken); p.listed-p.taken < len(queue); p.listed++ {
		if u := queue[p.listed-p.taken]; u.Kind == Changed {
			p.byKey[string(u.Key)] = p.listed
		}
	}
}

// refresh puts new values in the place of their keys' unread ones, and returns the rest.
func (w *Watcher) refresh(values []*Update) []*Update {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.values || len(w.queue) == 0 {
		return values
	}
	w.places.list(w.queue)
	return slices.DeleteFunc(values, func(u *Update) bool {
		place, waits := w.places.byKey[string(u.Key)]
		if waits {
			old := &w.queue[place-w.places.taken]
			growth := u.size() - (*old).size()
			*old, w.unread = u, w.unread+growth
			w.hub.unread.Add(growth)
		}
		return waits
	})
}

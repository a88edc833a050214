package store

import (
	lru "container/list"
	"sync"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// maxOutlined is about 32 MiB of entries. The outline that was used last stays, however long it is.
const maxOutlined = 128 << 10

// An outline keeps its first long values up to keptBytes, so that a short history is read only once.
const keptBytes = 4 << 10

// An outline is a key's sealed entries without their long values. Readers share it and
// build it in turns, so one that runs out of time leaves less to do for the next.
type outline struct {
	key    string
	weight int // under the lock of its outlines

	mu      sync.Mutex
	entries []outlined // only ever added to
	kept    int
	// It has the key's chain up to the block top, but for the blocks from next down to the one after stop.
	top, next, stop uint32
	archive         *archive // has top
}

type outlined struct {
	loser   record.Sibling
	by      frontier.Dot
	block   uint32
	omitted int32
}

// extend does a turn's work towards having the chain up to head. It gives the entries once it has.
func (o *outline) extend(a *archive, head uint32) (entries []outlined, blocks int, done bool, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for ; blocks < turnBlocks && (o.next > o.stop || o.top < head); blocks++ {
		if o.next <= o.stop {
			o.top, o.next, o.stop, o.archive = head, head, o.top, a
		}
		next, err := o.archive.follow(o.next, []byte(o.key), func(s *record.Sibling, by frontier.Dot) {
			loser, omitted := s.Outline()
			if omitted > 0 && o.kept+omitted <= keptBytes {
				loser, omitted, o.kept = s.Clone(), 0, o.kept+omitted
			}
			o.entries = append(o.entries, outlined{loser, by, o.next, int32(omitted)})
		})
		if err != nil {
			return nil, blocks, false, err
		}
		o.next = next
	}
	if done = o.next <= o.stop && o.top >= head; done {
		o.archive = nil
	}
	return o.entries, blocks, done, nil
}

// outlines keeps those of one history file that were used last.
type outlines struct {
	mu     sync.Mutex
	byKey  map[string]*lru.Element
	order  lru.List // the latest first
	weight int
}

func (t *outlines) of(key []byte) *outline {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byKey[string(key)]; e != nil {
		return e.Value.(*outline)
	}
	return &outline{key: string(key)}
}

// keep notes a use of o, which has so many entries.
func (t *outlines) keep(o *outline, entries int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byKey == nil {
		t.byKey = map[string]*lru.Element{}
	}
	if e := t.byKey[o.key]; e != nil {
		if other := e.Value.(*outline); other != o && other.weight > entries {
			return
		}
		t.drop(e)
	}
	o.weight = entries + (len(o.key)+keptBytes)/256
	t.byKey[o.key], t.weight = t.order.PushFront(o), t.weight+o.weight
	for t.weight > maxOutlined && t.order.Len() > 1 {
		t.drop(t.order.Back())
	}
}

func (t *outlines) drop(e *lru.Element) {
	o := t.order.Remove(e).(*outline)
	t.weight -= o.weight
	delete(t.byKey, o.key)
}

package order

import "atoll/internal/data/record"

// drafts holds the hidden siblings that are ordered and not yet in the store:
// losers, dismissals and notes.
type drafts struct {
	byKey map[string][]record.Sibling
	queue []draft // oldest first
}

type draft struct {
	key string
	seq uint64
}

func (d *drafts) add(key []byte, hidden []record.Sibling, seq uint64) {
	for _, s := range hidden {
		if d.byKey == nil {
			d.byKey = map[string][]record.Sibling{}
		}
		k := string(key)
		d.byKey[k], d.queue = append(d.byKey[k], s.Clone()), append(d.queue, draft{k, seq})
	}
}

func (d *drafts) keep(key string, siblings []record.Sibling) {
	if d.byKey[key] = siblings; len(siblings) == 0 {
		delete(d.byKey, key)
	}
}

// dropThrough lets go of those up to seq.
func (d *drafts) dropThrough(seq uint64) {
	for ; len(d.queue) > 0 && d.queue[0].seq <= seq; d.queue = d.queue[1:] {
		key := d.queue[0].key
		d.keep(key, d.byKey[key][1:])
	}
}

// takeBack undoes the adding of seq and of all later ones.
func (d *drafts) takeBack(seq uint64) {
	for n := len(d.queue); n > 0 && d.queue[n-1].seq >= seq; n-- {
		key := d.queue[n-1].key
		d.keep(key, d.byKey[key][:len(d.byKey[key])-1])
		d.queue = d.queue[:n-1]
	}
}

package sim

import (
	"fmt"
	"slices"
	"time"

	"atoll/internal/data/record"
	"atoll/internal/island/order"
	"atoll/internal/role/cache"
)

// Resolvers write a few keys of their own, and restore and dismiss their conflicts.
// The checker does not see those keys, since it expects every loser to stay.

const resolvedKeys = 3

type resolution struct {
	key     []byte
	version string
}

func resolvedKey(i int) []byte { return fmt.Append(nil, "resolved:", i) }

func (w *World) runResolver(m *Machine) {
	w.After(w.around(8*w.Think), func() { w.runResolver(m) })
	if w.quiet || !m.Running() {
		return
	}
	key := resolvedKey(w.rand.IntN(resolvedKeys))
	if w.oneIn(2) {
		op := record.Op{Kind: pick(w.rand, record.Set, record.Set, record.Incr, record.Del), Key: key, Value: fmt.Append(nil, w.rand.IntN(1000)), Delta: 1}
		m.Write(&order.Request{Ops: []record.Op{op}, Done: func(order.Outcome) {}})
		return
	}
	m.Read(&cache.Read{Keys: [][]byte{key}, Conflicts: true, Done: func(a cache.Answer) {
		if a.Refusal.Given() || len(a.Infos[0].Conflicts) == 0 {
			return
		}
		version := pick(w.rand, a.Infos[0].Conflicts...).Version
		op := record.Op{Kind: pick(w.rand, record.Restore, record.Dismiss), Key: key, Match: []byte(version)}
		w.After(0, func() {
			if w.quiet {
				return
			}
			m.Write(&order.Request{Ops: []record.Op{op}, Done: func(o order.Outcome) {
				if o.Fate == order.Saved && o.Results[0].Status == record.Applied {
					w.resolved = append(w.resolved, resolution{key, version})
				}
			}})
		})
	}})
}

// CheckResolved requires of a mended mesh that all nodes list the same conflicts, and none that was taken off.
func (w *World) CheckResolved() error {
	w.Run(time.Second)
	for i := range resolvedKeys {
		key, first := resolvedKey(i), ""
		for _, m := range w.machines {
			answer := w.Inspect(m, key)
			if answer.Refusal.Given() {
				return fmt.Errorf("%s refused %s: %s", m.ID, key, answer.Refusal)
			}
			if got := fmt.Sprint(answer.Infos[0]); first == "" {
				first = got
			} else if got != first {
				return fmt.Errorf("%s is %s on %s, and %s on %s", key, got, m.ID, first, w.machines[0].ID)
			}
			for _, r := range w.resolved {
				if string(r.key) == string(key) && slices.ContainsFunc(answer.Infos[0].Conflicts, func(c record.Conflict) bool { return c.Version == r.version }) {
					return fmt.Errorf("%s on %s still lists %s", key, m.ID, r.version)
				}
			}
		}
	}
	return nil
}

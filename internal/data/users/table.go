package users

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"atoll/internal/data/wire"
)

// Every new link starts with the whole table, so it must stay small. Deleting, disabling and resetting are never refused.
const (
	MaxTableBytes = 64 << 10
	MaxRules      = 512 // of one user
)

var errFull = fmt.Errorf("too many users or rules: the limits are %d KiB in all, and %d rules for a user", MaxTableBytes>>10, MaxRules)

// A Table is all that a node knows of the users, deleted ones too. It is immutable.
type Table struct{ byName map[string]history }

// A Roster is the users that exist, by name.
type Roster map[string]*User

// Roster works out everyone's rights on a node with that password, and that secret for its mesh.
func (t *Table) Roster(password, secret string, known Catalogue) Roster {
	roster := Roster{Default: userOf(Default, nil, password, known)}
	for name, h := range t.byName {
		if u := userOf(name, h, password, known); u != nil {
			roster[name] = u
		}
	}
	if secret != "" {
		roster[Rescuer] = rescuer(secret, known)
	}
	return roster
}

// edited returns the users that edits change, as they are afterwards.
func (t *Table) edited(edits []Edit, node uint32, time uint64) (*Table, error) {
	changes, grants := &Table{map[string]history{}}, false
	for _, e := range edits {
		h := t.byName[e.name]
		exists := e.name == Default || h.allows(existence, all, nil)
		if e.deletes() && !exists {
			continue
		}
		if len(e.rules) > MaxRules {
			return nil, errFull
		}
		grants = grants || !exists || slices.ContainsFunc(e.rules[1:], func(r rule) bool { return r.grants || r.item != all })
		if changes.byName[e.name] = h.with(e.rules, node, time); grants && len(changes.byName[e.name]) > max(MaxRules, len(h)) {
			return nil, errFull
		}
	}
	if after, _ := t.join(changes); grants && len(after.Append(nil)) > max(MaxTableBytes, len(t.Append(nil))) {
		return nil, errFull
	}
	return changes, nil
}

// join also returns the users that it has changed. If there are none, the result is t itself.
func (t *Table) join(other *Table) (joined, changes *Table) {
	changes = &Table{map[string]history{}}
	for name, h := range other.byName {
		own := t.byName[name]
		if both := own.join(h); !bytes.Equal(both.append(nil), own.append(nil)) {
			changes.byName[name] = both
		}
	}
	if changes.Empty() {
		return t, changes
	}
	joined = &Table{map[string]history{}}
	maps.Copy(joined.byName, t.byName)
	maps.Copy(joined.byName, changes.byName)
	return joined, changes
}

// Has counts deleted users too.
func (t *Table) Has(name string) bool { return t.byName[name] != nil }

// Empty reports that no user has ever been changed.
func (t *Table) Empty() bool { return len(t.byName) == 0 }

func (h history) append(b []byte) []byte { return wire.AppendList(b, h, entry.append) }

// Append encodes t, for a link or the disk.
func (t *Table) Append(b []byte) []byte {
	return wire.AppendList(b, slices.Sorted(maps.Keys(t.byName)), func(name string, b []byte) []byte {
		return t.byName[name].append(wire.AppendBytes(b, name))
	})
}

// ReadTable is the reverse of Append.
func ReadTable(r *wire.Reader) *Table {
	t := &Table{map[string]history{}}
	wire.ReadList(r, func(r *wire.Reader) string {
		name := r.Text()
		t.byName[name] = wire.ReadList(r, readEntry)
		return name
	})
	return t
}

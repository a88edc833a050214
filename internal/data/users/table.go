package users

import (
	"bytes"
	"maps"
	"slices"

	"atoll/internal/data/wire"
)

// A Table is all that a node knows of the users, deleted ones too. It is immutable.
type Table struct{ byName map[string]history }

// A Roster is the users that exist, by name.
type Roster map[string]*User

// Roster works out everyone's rights on a node with that password, and that secret for its mesh.
// It keeps the unchanged users of the node's last roster, which may be nil.
func (t *Table) Roster(password, secret string, known Catalogue, last Roster) Roster {
	roster := Roster{}
	add := func(name string) {
		u := last[name]
		if h := t.byName[name]; u == nil || !u.stored.same(h) {
			u = userOf(name, h, password, known)
		}
		if u != nil {
			roster[name] = u
		}
	}
	add(Default)
	for name := range t.byName {
		add(name)
	}
	if secret != "" {
		roster[Rescuer] = rescuer(secret, known)
	}
	return roster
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

// With gives t itself if other adds nothing.
func (t *Table) With(other *Table) *Table {
	joined, _ := t.join(other)
	return joined
}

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

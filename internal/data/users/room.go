package users

import (
	"fmt"
)

// Every node holds all users in one file, so they must stay small. The limits count what users have, and not how they came
// by it. So a deleted one gives its room back, and those of one mesh fit any other.
const (
	MaxTableBytes = 64 << 10
	MaxRules      = 512 // of one user

	itemBytes = 16 // what a name, password or pattern takes besides its text
)

// ErrFull refuses an edit that would pass the limits. One that only deletes, disables or resets never does.
var ErrFull = fmt.Errorf("too many users or rules: the limits are %d KiB in all, and %d rules for a user", MaxTableBytes>>10, MaxRules)

// hasRoomFor lets a table that a merge has taken past the limits stay as large as it is.
func (t *Table) hasRoomFor(changes *Table) bool {
	total := 0
	for name, h := range changes.byName {
		before := t.byName[name]
		if h.namedRules() > max(MaxRules, before.namedRules()) {
			return false
		}
		total += h.size(name) - before.size(name)
	}
	if total <= 0 {
		return true
	}
	for name, h := range t.byName {
		total += h.size(name)
	}
	return total <= MaxTableBytes
}

// isNamed reports whether an item is one of which a user can have any number.
func isNamed(item string) bool { return item != all && item != noPassword && item != ownPassword }

func (h history) namedRules() (count int) {
	for _, e := range h {
		if isNamed(e.item) && e.topic != commands {
			count++
		}
	}
	return count
}

// size leaves out the rules for commands, of which there are only so many.
func (h history) size(name string) (bytes int) {
	if name != Default {
		if !h.allows(existence, all, nil) {
			return 0
		}
		bytes = itemBytes + len(name)
	}
	for _, t := range []topic{passwords, reading, writing, channels} {
		for _, item := range h.allowed(t) {
			if isNamed(item) {
				bytes += itemBytes + len(item)
			}
		}
	}
	return bytes
}

// Size is how much of MaxTableBytes a new user takes that is given those words.
func Size(name string, words []string) int {
	rules := []rule{{existence, all, true}}
	for _, word := range words {
		more, _ := parse(word, nil) // no command is known, and none counts
		rules = append(rules, more...)
	}
	return history{}.with(rules, 0, 0).size(name)
}

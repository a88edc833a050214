package users

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
)

// An Edit is one checked command for one user.
type Edit struct {
	name   string
	steps  []step // the first makes or deletes the user
	author *Author
}

// A step is the rules of one word.
type step struct {
	word  string
	rules []rule
}

// MaxNameBytes is the limit on a user's name.
const MaxNameBytes = 128

// Set is ACL SETUSER.
func Set(name string, words []string, known Catalogue) (Edit, error) {
	if name == "" || len(name) > MaxNameBytes || !isWord(name) || name == Rescuer {
		return Edit{}, fmt.Errorf("a user's name has 1 to %d bytes and no spaces, and cannot be %s", MaxNameBytes, Rescuer)
	}
	if len(words) > 3*MaxRules {
		return Edit{}, ErrFull
	}
	edit := Edit{name: name, steps: []step{{rules: []rule{{existence, all, true}}}}}
	for _, word := range words {
		rules, err := parse(word, known)
		if err != nil {
			return Edit{}, inWord(word, err)
		}
		edit.steps = append(edit.steps, step{word, rules})
	}
	return edit, nil
}

func inWord(word string, err error) error {
	return fmt.Errorf("Error in ACL SETUSER modifier '%.128s': %w", word, err) //lint:ignore ST1005 Redis's words
}

// Delete is ACL DELUSER.
func Delete(name string) (Edit, error) {
	if name == Default {
		return Edit{}, errors.New("The 'default' user cannot be removed") //lint:ignore ST1005 Redis's words
	}
	return Edit{name: name, steps: []step{{rules: append([]rule{{topic: existence}}, reset...)}}}, nil
}

func (e Edit) deletes() bool { return !e.steps[0].rules[0].grants }

// An Author is the user that makes some edits, as it was when its right to do so was checked.
type Author struct {
	user *User
	left atomic.Pointer[history] // by an edit of that same user
}

// ErrAuthorChanged says that nothing was edited, and that the author's right must be checked again.
var ErrAuthorChanged = errors.New("the user has just been changed")

// Signs makes edits count only while u is unchanged. A grant made after that would have seen u's revocation, and so beat it.
func (u *User) Signs(edits []Edit) *Author {
	a := &Author{user: u}
	for i := range edits {
		edits[i].author = a
	}
	return a
}

// ShutOutSince reports whether anyone has taken a way of logging in from u since it was an earlier User, but for one author, which may be nil.
func (u *User) ShutOutSince(was *User, except *Author) bool {
	known := was.stored
	if except != nil && except.left.Load() != nil {
		known = slices.Concat(known, *except.left.Load())
	}
	return slices.ContainsFunc(u.stored, func(e entry) bool {
		return !e.grants && e.topic <= passwords && !slices.ContainsFunc(known, e.equal)
	})
}

// A stamp says who makes edits, and when.
type stamp struct {
	node uint32
	time uint64
}

// edited returns the users that edits change, as they are afterwards. The count leaves out those that were deleted before.
// They are deleted again, since the first time may not be on any disk yet.
func (t *Table) edited(edits []Edit, by stamp) (changes *Table, count int, err error) {
	changes = &Table{map[string]history{}}
	for _, e := range edits {
		if a := e.author; a != nil && !a.user.stored.same(t.byName[a.user.Name]) {
			return nil, 0, ErrAuthorChanged
		}
		h := t.byName[e.name]
		if e.deletes() && (h == nil || changes.byName[e.name] != nil) {
			continue
		}
		if !e.deletes() || h.allows(existence, all, nil) {
			count++
		}
		if changes.byName[e.name], err = e.applyTo(h, by); err != nil {
			return nil, 0, err
		}
	}
	if !t.hasRoomFor(changes) {
		return nil, 0, ErrFull
	}
	for _, e := range edits {
		if e.author != nil && e.author.user.Name == e.name {
			e.author.left.Store(new(changes.byName[e.name]))
		}
	}
	return changes, count, nil
}

func (e Edit) applyTo(h history, by stamp) (history, error) {
	soFar, seen := slices.Clone(h), h.seen()
	for _, s := range e.steps {
		rules := s.rules
		if err := e.checkEffect(soFar, rules); err != nil {
			return nil, inWord(s.word, err)
		}
		// Under nopass each node asks for its own password, so that is the list to add to or remove from.
		if e.name == Default && namesPassword(rules) && soFar.allows(passwords, noPassword, nil) && !soFar.allows(passwords, ownPassword, nil) {
			rules = append([]rule{{passwords, ownPassword, true}}, rules...)
		}
		for _, r := range rules {
			seen = seen.next(by.node, by.time)
			soFar = append(soFar, entry{r, seen})
		}
	}
	return soFar.join(soFar.revocationsByName()), nil
}

func namesPassword(rules []rule) bool {
	return slices.ContainsFunc(rules, func(r rule) bool { return r.topic == passwords && isNamed(r.item) })
}

var (
	//lint:ignore ST1005 Redis's words
	errAfterAllKeys = errors.New("Adding a pattern after the * pattern (or the 'allkeys' flag) is not valid and does not have any effect. Try 'resetkeys' to start with an empty list of patterns")
	//lint:ignore ST1005 Redis's words
	errAfterAllChannels = errors.New("Adding a pattern after the * pattern (or the 'allchannels' flag) is not valid and does not have any effect. Try 'resetchannels' to start with an empty list of channels")
	//lint:ignore ST1005 Redis's words
	errNoSuchPassword = errors.New("The password you are trying to remove from the user does not exist")
)

// checkEffect refuses a word that looks as if it limited the user, and does not.
func (e Edit) checkEffect(h history, rules []rule) error {
	if len(rules) == 0 || rules[0].item == all {
		return nil
	}
	if e.name == Default {
		h = append(givens(""), h...)
	}
	first, hasAll := rules[0], !slices.ContainsFunc(rules, func(r rule) bool { return !h.allows(r.topic, all, nil) })
	switch {
	case hasAll && (first.topic == reading || first.topic == writing):
		return errAfterAllKeys
	case hasAll && first.topic == channels:
		return errAfterAllChannels
	case first.topic == passwords && len(rules) == 1 && e.name != Default: // whose password may be any node's own
		// One that has been removed before may be a resend.
		if !slices.ContainsFunc(h, func(e entry) bool { return e.topic == passwords && e.item == first.item }) {
			return errNoSuchPassword
		}
	}
	return nil
}

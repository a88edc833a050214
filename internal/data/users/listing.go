package users

import (
	"maps"
	"slices"
	"strings"
)

// CommandRules is KeyRules for commands. After a merge, no order of the rules may say what holds. They then say less, and
// grants of single commands follow them. So under a later release, they grant no new command that u would not have had.
func (u *User) CommandRules(known Catalogue) []string {
	implied := u.history.revocationsByName()
	listed := slices.DeleteFunc(slices.Clone(u.history), func(e entry) bool { return e.topic != commands || slices.ContainsFunc(implied, e.equal) })
	for _, grant := range slices.Clone(listed) {
		if len(listed[:slices.IndexFunc(listed, grant.equal)].unseenBy(grant)) > 0 {
			listed = listed.withPastFirst(grant)
		}
	}
	inOrder := listed.withUnseenRepeated().inOrder()
	var words []string
	for _, e := range inOrder {
		words = append(words, commandWord(e.item, e.grants))
	}
	if len(words) > 1 && words[1] == "+@all" {
		words = words[1:]
	}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		listedMay, granted := inOrder.allows(commands, name, known[name]), inOrder
		if !listedMay && u.commands[name] {
			granted = inOrder.with([]rule{{commands, name, true}}, 0, 0)
		}
		if may := u.commands[name] && !u.gainsThrough(name, granted, known); listedMay != may {
			inOrder = inOrder.with([]rule{{commands, name, may}}, 0, 0)
			words = append(words, commandWord(name, may))
		}
	}
	return words
}

// unseenBy lists the revocations that beat an entry, if that is a grant.
func (h history) unseenBy(grant entry) history {
	return slices.DeleteFunc(slices.Clone(h), func(e entry) bool { return !grant.grants || e.grants || grant.follows(e) })
}

// withUnseenRepeated follows each grant with the earlier revocations that beat it.
func (h history) withUnseenRepeated() (repeated history) {
	for i, e := range h {
		repeated = append(append(repeated, e), h[:i].unseenBy(e)...)
	}
	return repeated
}

// gainsThrough reports whether other rules would let one of Atoll's own commands do more than it does for u.
func (u *User) gainsThrough(own string, other history, known Catalogue) bool {
	if !strings.HasPrefix(own, "atoll.") || !other.grantsByName(own) {
		return false
	}
	for command, groups := range known {
		if other.allows(commands, own, groups) && !u.MayDoThrough(command, own, known) {
			return true
		}
	}
	return false
}

func commandWord(item string, grants bool) string {
	if item == all {
		item = "@all"
	}
	if grants {
		return "+" + item
	}
	return "-" + item
}

// Up to release 0.6.0, a listing spelled out a revocation that had beaten a later grant, with a word for each command that
// it knew. A backup has such listings, and does not name its release.

// added has the commands that each release since the first with users has added, oldest first.
var added = [][]string{
	{"atoll.hides"},
	strings.Fields(`blpop brpop blmpop blmove brpoplpush bzpopmin bzpopmax bzmpop atoll.popped lindex linsert llen lmove lmpop lpop lpos
		lpush lpushx lrange lrem lset ltrim rpop rpoplpush rpush rpushx`),
}

// NeverGranted lists the commands that the words of a listing would grant only by being older than those commands. They name
// none of that release or a later one, and revoke by name at least half of the older commands in one of its categories.
func NeverGranted(words []string, known Catalogue) (names []string) {
	var rules []rule
	for _, word := range words {
		more, _ := parse(word, known) // ACL SETUSER will report a bad one
		rules = append(rules, more...)
	}
	h, older := history{}.with(rules, 0, 0), maps.Clone(known)
	for _, release := range slices.Backward(added) {
		if slices.ContainsFunc(rules, func(r rule) bool { return r.topic == commands && slices.Contains(release, r.item) }) {
			break
		}
		maps.DeleteFunc(older, func(name string, _ []string) bool { return slices.Contains(release, name) })
		for _, name := range release {
			if h.allows(commands, name, known[name]) && slices.ContainsFunc(known[name], func(group string) bool { return spellsOut(rules, group, older) }) {
				names = append(names, name)
			}
		}
	}
	return names
}

// spellsOut reports whether rules revoke at least half of a group's commands by name.
func spellsOut(rules []rule, group string, known Catalogue) bool {
	size, revoked := 0, 0
	for name, groups := range known {
		if slices.Contains(groups, group) && !strings.Contains(name, "|") { // a subcommand goes with its command
			if size++; slices.Contains(rules, rule{commands, name, false}) {
				revoked++
			}
		}
	}
	return revoked > 0 && 2*revoked >= size
}

// datedRules is CommandRules for a backup. It names a recent command if the words might pass for an old listing.
func (u *User) datedRules(known Catalogue) []string {
	words := u.CommandRules(known)
	if latest := added[len(added)-1][0]; len(NeverGranted(words, known)) > 0 {
		return append(words, commandWord(latest, u.commands[latest]))
	}
	return words
}

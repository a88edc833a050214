package users

import (
	"crypto/subtle"
	"maps"
	"slices"
	"strings"

	"atoll/internal/data/glob"
)

const (
	// Default is the user of a connection that names none. It starts with the node's own password, and all rights.
	Default = "default"
	// Rescuer logs in with the mesh's secret, and may only manage users. It is for when nobody else can.
	Rescuer = "atoll.rescue"
)

// A User is the rights that someone has now. It is immutable.
type User struct {
	Name       string
	On, NoPass bool
	Hashes     []string
	// These are patterns. If one is *, it is the only one.
	Reads, Writes, Channels []string
	Readable, Writable      glob.Set
	// Unlimited says that it may use every key and channel, and each command that a category grants.
	Unlimited bool

	history  history
	commands map[string]bool
	allBut   bool // commands has those that it may not run; see ReadRights
}

// userOf returns nil for a user that does not exist. password is the node's own.
func userOf(name string, h history, password string, known Catalogue) *User {
	if name == Default {
		h = append(givens(password), h...)
	}
	if !h.allows(existence, all, nil) {
		return nil
	}
	u := &User{Name: name, On: h.allows(enabling, all, nil), Hashes: h.allowed(passwords), history: h, commands: map[string]bool{},
		Reads: h.patterns(reading), Writes: h.patterns(writing), Channels: h.patterns(channels)}
	if at := slices.Index(u.Hashes, noPassword); at >= 0 {
		u.NoPass, u.Hashes = true, slices.Delete(u.Hashes, at, at+1)
	}
	if name == Default && u.NoPass && password != "" { // its port may be open to the network
		u.NoPass, u.Hashes = false, []string{hashOf(password)}
	}
	u.Readable, u.Writable = glob.NewSet(u.Reads...), glob.NewSet(u.Writes...)
	u.Unlimited = isAll(u.Reads) && isAll(u.Writes) && isAll(u.Channels)
	for command, groups := range known {
		u.commands[command] = h.allows(commands, command, groups)
		u.Unlimited = u.Unlimited && (u.commands[command] || slices.Contains(onlyByName, command))
	}
	return u
}

// givens are the rights of Default before any edit.
func givens(password string) (h history) {
	for _, t := range []topic{existence, enabling, reading, writing, channels, commands} {
		h = append(h, entry{rule: rule{t, all, true}})
	}
	if password == "" {
		return append(h, entry{rule: rule{passwords, noPassword, true}})
	}
	return append(h, entry{rule: rule{passwords, hashOf(password), true}})
}

func rescuer(secret string, known Catalogue) *User {
	rules := []rule{{existence, all, true}, {enabling, all, true}, {passwords, hashOf(secret), true}, {commands, "acl", true}}
	return userOf(Rescuer, history{}.with(rules, 0, 0), "", known)
}

func (h history) patterns(t topic) []string {
	if h.allows(t, all, nil) {
		return []string{"*"}
	}
	return h.allowed(t)
}

func isAll(patterns []string) bool { return len(patterns) == 1 && patterns[0] == "*" }

// ReadsAll reports whether no key is hidden from u.
func (u *User) ReadsAll() bool { return isAll(u.Reads) }

// WritesAll is ReadsAll for writes.
func (u *User) WritesAll() bool { return isAll(u.Writes) }

// MayRun takes a name from the Catalogue.
func (u *User) MayRun(command string) bool { return u.commands[command] != u.allBut }

// MayListen reports whether u may subscribe to a channel, or to a pattern, which must be one of its own.
func (u *User) MayListen(name []byte, isPattern bool) bool {
	return slices.ContainsFunc(u.Channels, func(own string) bool {
		return own == "*" || own == string(name) || !isPattern && glob.Match(own, name)
	})
}

// A Pass is the hash of a password that someone gave.
type Pass string

// PassOf hashes a password.
func PassOf(password []byte) Pass { return Pass(hashOf(string(password))) }

// Admits reports whether a pass is good for u, which may be nil.
func (u *User) Admits(pass Pass) bool {
	return u != nil && u.On && (u.NoPass || slices.ContainsFunc(u.Hashes, func(hash string) bool {
		return subtle.ConstantTimeCompare([]byte(hash), []byte(pass)) == 1
	}))
}

// SameLogin reports whether u admits just those whom other does.
func (u *User) SameLogin(other *User) bool {
	return u.On == other.On && u.NoPass == other.NoPass && slices.Equal(u.Hashes, other.Hashes)
}

// Flags are the first words of a line of ACL LIST.
func (u *User) Flags() []string {
	flags := []string{"off"}
	if u.On {
		flags[0] = "on"
	}
	if u.NoPass {
		flags = append(flags, noPassword)
	}
	return flags
}

// KeyRules are words of ACL SETUSER that give its keys to a user with none.
func (u *User) KeyRules() (words []string) {
	for _, pattern := range u.Reads {
		if slices.Contains(u.Writes, pattern) {
			words = append(words, "~"+pattern)
		} else {
			words = append(words, "%R~"+pattern)
		}
	}
	for _, pattern := range u.Writes {
		if !slices.Contains(u.Reads, pattern) {
			words = append(words, "%W~"+pattern)
		}
	}
	return words
}

// ChannelRules is KeyRules for channels.
func (u *User) ChannelRules() []string { return marked("&", u.Channels) }

// CommandRules is KeyRules for commands. After a merge, no order of the rules may say what holds, so single commands follow them.
func (u *User) CommandRules(known Catalogue) []string {
	var rules []rule
	for _, e := range u.history {
		if e.topic == commands {
			rules = append(rules, e.rule)
		}
	}
	inOrder := history{}.with(append([]rule{{topic: commands}}, rules...), 0, 0)
	var words []string
	for _, e := range inOrder {
		words = append(words, commandWord(e.item, e.grants))
	}
	if len(words) > 1 && words[1] == "+@all" {
		words = words[1:]
	}
	for _, name := range slices.Sorted(maps.Keys(known)) {
		if inOrder.allows(commands, name, known[name]) != u.commands[name] {
			inOrder = inOrder.with([]rule{{commands, name, u.commands[name]}}, 0, 0)
			words = append(words, commandWord(name, u.commands[name]))
		}
	}
	return words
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

// Line is u in ACL LIST.
func (u *User) Line(known Catalogue) string {
	listening := u.ChannelRules()
	if !isAll(u.Channels) {
		listening = slices.Insert(listening, 0, "resetchannels")
	}
	return strings.Join(slices.Concat([]string{"user", u.Name}, u.Flags(), marked("#", u.Hashes), u.KeyRules(), listening, u.CommandRules(known)), " ")
}

func marked(mark string, items []string) (words []string) {
	for _, item := range items {
		words = append(words, mark+item)
	}
	return words
}

package users

import (
	"crypto/subtle"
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

	stored   history // as the table has it
	history  history // as it applies on this node
	commands map[string]bool
	allBut   bool // commands has those that it may not run; see ReadRights
}

// userOf returns nil for a user that does not exist. password is the node's own.
func userOf(name string, h history, password string, known Catalogue) *User {
	stored := h
	if name == Default {
		h = h.onNodeWith(password)
	}
	if !h.allows(existence, all, nil) {
		return nil
	}
	u := &User{Name: name, On: h.allows(enabling, all, nil), Hashes: h.allowed(passwords), stored: stored, history: h, commands: map[string]bool{},
		Reads: h.patterns(reading), Writes: h.patterns(writing), Channels: h.patterns(channels)}
	if at := slices.Index(u.Hashes, noPassword); at >= 0 {
		u.NoPass, u.Hashes = true, slices.Delete(u.Hashes, at, at+1)
	}
	if name == Default && u.NoPass && password != "" { // its port may be open to the network
		if u.NoPass = false; !stored.allows(passwords, ownPassword, nil) {
			u.Hashes = []string{hashOf(password)}
		}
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
	return append(h, entry{rule: rule{passwords, ownPassword, true}})
}

// onNodeWith is Default's history as it applies on a node with that password.
func (h history) onNodeWith(password string) (here history) {
	for _, e := range append(givens(password), h...) {
		if e.topic == passwords && e.item == ownPassword {
			if e.item = hashOf(password); password == "" {
				continue
			}
		}
		here = append(here, e)
	}
	return here
}

func rescuer(secret string, known Catalogue) *User {
	rules := []rule{{existence, all, true}, {enabling, all, true}, {passwords, hashOf(secret), true}, {commands, "acl", true}}
	u := userOf(Rescuer, history{}.with(rules, 0, 0), "", known)
	u.stored = nil
	return u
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

// MayDoThrough reports whether u may do what a command does through another. A grant of that one by name
// is enough, until a category of the first is revoked.
func (u *User) MayDoThrough(command, through string, known Catalogue) bool {
	return u.MayRun(command) || u.history.grantsByName(through) && u.history.allows(commands, through, known[command])
}

// MayListen reports whether u may subscribe to a channel, or to a pattern, which must be one of its own.
func (u *User) MayListen(name []byte, isPattern bool) bool {
	return slices.ContainsFunc(u.Channels, func(own string) bool {
		return own == "*" || own == string(name) || !isPattern && glob.Match(own, name)
	})
}

// A Doubt is why a node may not know a user's present rights.
type Doubt uint8

const (
	Sure    Doubt = iota // it knows them, or is really cut off from any node that knows better
	Waiting              // it has just started or woken, or news of that user is on its way
	Unmet                // it started empty, and has yet to meet its mesh
)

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

// Line is u in ACL LIST.
func (u *User) Line(known Catalogue) string {
	return u.lineWith(append(u.Flags(), marked("#", u.Hashes)...), u.CommandRules(known))
}

// MeshLine is Line as it holds on every node, and so has no node's own password. For Default its second rule is
// nopass if each node asks for its own, and otherwise resetpass.
func (u *User) MeshLine(known Catalogue) string {
	if u.Name != Default {
		return u.lineWith(append(u.Flags(), marked("#", u.Hashes)...), u.datedRules(known))
	}
	h := slices.Concat(givens(""), givens("any"), u.stored)
	login, hashes := []string{u.Flags()[0], "resetpass"}, slices.DeleteFunc(h.allowed(passwords), func(item string) bool { return !isNamed(item) })
	if open := h.allows(passwords, noPassword, nil); open || h.allows(passwords, ownPassword, nil) {
		login[1] = noPassword
		for _, e := range h { // one that was removed may be some node's own
			switch {
			case e.topic != passwords || !isNamed(e.item) || slices.Contains(hashes, e.item):
			case open:
				login = append(login, "!"+e.item)
			default: // only adding a password ends nopass
				login = append(login, "#"+e.item, "!"+e.item)
			}
		}
	}
	return u.lineWith(append(login, marked("#", hashes)...), u.datedRules(known))
}

func (u *User) lineWith(login, commandRules []string) string {
	listening := u.ChannelRules()
	if !isAll(u.Channels) {
		listening = slices.Insert(listening, 0, "resetchannels")
	}
	return strings.Join(slices.Concat([]string{"user", u.Name}, login, u.KeyRules(), listening, commandRules), " ")
}

func marked(mark string, items []string) (words []string) {
	for _, item := range items {
		words = append(words, mark+item)
	}
	return words
}

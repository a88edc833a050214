// Package users keeps the mesh's users and their rights. Every node has all of
// them, so one that is cut off still knows whom to let in. docs/users.md has the rules.
package users

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
)

// A topic is the sort of thing that a rule grants or revokes. The numbers are on disk.
type topic uint8

const (
	existence topic = iota
	enabling
	passwords // by hash, or noPassword or ownPassword
	reading   // keys, by pattern
	writing
	channels
	commands // by name, name|subcommand or @category
)

const (
	all        = "" // the item that stands for a whole topic
	noPassword = "nopass"
	// ownPassword stands for the password that each node was started with.
	ownPassword = "own"
)

// A rule grants or revokes one item.
type rule struct {
	topic  topic
	item   string
	grants bool
}

// onlyByName are the commands that no category grants, since each empties every site.
var onlyByName = []string{"flushall", "flushdb"}

// revokedBy are the categories that those are in.
var revokedBy = []string{"@keyspace", "@write", "@slow", "@dangerous"}

// covers reports whether r speaks of an item. The groups are its categories, and any command that it is part of.
func (r rule) covers(t topic, item string, groups []string) bool {
	if r.topic != t || r.item == item {
		return r.topic == t
	}
	if r.grants && t == commands && slices.Contains(onlyByName, item) {
		return false
	}
	return r.item == all || slices.Contains(groups, r.item)
}

var reset = []rule{{topic: enabling}, {topic: passwords}, {topic: reading}, {topic: writing}, {topic: channels}, {topic: commands}}

var keywords = map[string][]rule{
	"on":            {{enabling, all, true}},
	"off":           {{topic: enabling}},
	"nopass":        {{topic: passwords}, {passwords, noPassword, true}},
	"resetpass":     {{topic: passwords}},
	"allkeys":       {{reading, all, true}, {writing, all, true}},
	"resetkeys":     {{topic: reading}, {topic: writing}},
	"allchannels":   {{channels, all, true}},
	"resetchannels": {{topic: channels}},
	"allcommands":   {{commands, all, true}},
	"nocommands":    {{topic: commands}},
	"reset":         reset,
	// Redis prints these in its lists. They are about RESTORE and selectors, which Atoll lacks.
	"sanitize-payload": nil, "skip-sanitize-payload": nil, "clearselectors": nil,
}

// A Catalogue gives each command's groups: its @categories, and any command whose rules hold for it too.
type Catalogue map[string][]string

// Categories are Redis's. Some have no command here.
var Categories = strings.Fields(`keyspace read write set sortedset list hash string bitmap hyperloglog geo stream
	pubsub admin fast slow blocking dangerous connection transaction scripting`)

var (
	errSyntax   = errors.New("Syntax error")                            //lint:ignore ST1005 Redis's words
	errCommand  = errors.New("Unknown command or category name in ACL") //lint:ignore ST1005 Redis's words
	errHash     = errors.New("a password's hash must be 64 hexadecimal characters, in lower case")
	errSelector = errors.New("selectors are not supported; make a second user")
)

// parse reads one word of ACL SETUSER.
func parse(word string, known Catalogue) ([]rule, error) {
	if rules, ok := keywords[strings.ToLower(word)]; ok || word == "" {
		return rules, nil
	}
	switch mark, rest := word[0], word[1:]; mark {
	case '>', '<':
		return passwordRules(hashOf(rest), mark == '>'), nil
	case '#', '!':
		if len(rest) != 2*sha256.Size || strings.Trim(rest, "0123456789abcdef") != "" {
			return nil, errHash
		}
		return passwordRules(rest, mark == '#'), nil
	case '~':
		return patternRules(rest, reading, writing)
	case '&':
		return patternRules(rest, channels)
	case '%':
		access, pattern, _ := strings.Cut(rest, "~")
		return patternRules(pattern, map[string][]topic{"R": {reading}, "W": {writing}, "RW": {reading, writing}, "WR": {reading, writing}}[strings.ToUpper(access)]...)
	case '+', '-':
		return commandRules(strings.ToLower(rest), mark == '+', known)
	case '(':
		return nil, errSelector
	}
	return nil, errSyntax
}

func hashOf(password string) string {
	sum := sha256.Sum256([]byte(password))
	return hex.EncodeToString(sum[:])
}

func passwordRules(hash string, grants bool) []rule {
	if grants {
		return []rule{{passwords, noPassword, false}, {passwords, hash, true}}
	}
	return []rule{{passwords, hash, false}}
}

func patternRules(pattern string, of ...topic) (rules []rule, err error) {
	if pattern == "" || len(of) == 0 || !isWord(pattern) {
		return nil, errSyntax
	}
	if pattern == "*" {
		pattern = all
	}
	for _, t := range of {
		rules = append(rules, rule{t, pattern, true})
	}
	return rules, nil
}

// isWord reports whether text would stay in one piece in a line of ACL LIST.
func isWord(text string) bool { return !strings.ContainsAny(text, " \t\r\n\v\f\x00") }

func commandRules(name string, grants bool, known Catalogue) ([]rule, error) {
	category, isCategory := strings.CutPrefix(name, "@")
	_, isCommand := known[name]
	switch {
	case name == "@all":
		name = all
	case !isCommand && !(isCategory && slices.Contains(Categories, category)):
		return nil, errCommand
	}
	return []rule{{commands, name, grants}}, nil
}

package web

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"atoll/internal/api/sheet"
)

// memberCommands has, for each type of collection, the commands that act on one member.
var memberCommands = map[string]struct{ get, put, remove, add string }{
	"hash":   {"HGET", "HSET", "HDEL", "HINCRBY"},
	"set":    {"SISMEMBER", "SADD", "SREM", ""},
	"zset":   {"ZSCORE", "ZADD", "ZREM", "ZINCRBY"},
	"list":   {"LINDEX", "LSET", "", ""},
	"stream": {"XRANGE", "", "XDEL", ""},
}

var errNoMember = &problem{status: http.StatusNotFound, Code: "NOT_FOUND", Message: "the key has no such member"}

// A member is one of a hash, set or sorted set, with its value or score, an item of a list, or an entry of a stream.
type member struct {
	sheet.JSONMember
	sheet.JSONValue
	Fields   []member  `json:"fields,omitempty"`
	Position []float64 `json:"position,omitempty"` // if its score may be one
}

func memberOf(m sheet.Member, value string) member {
	return member{JSONMember: m.JSON(), JSONValue: sheet.ValueOf(value, m.Type != "set")}
}

// orMember has a request that names a member act on that, and any other on its whole key.
func orMember(onKey func(*session, string) error, onMember func(*session, string, sheet.Member) error) func(*session, string) error {
	return func(s *session, key string) error {
		query := s.r.URL.Query()
		m := sheet.Member{Type: query.Get("type"), Name: query.Get("member")}
		switch _, known := memberCommands[m.Type]; {
		case !query.Has("type") && !query.Has("member"):
			return onKey(s, key)
		case !known || !query.Has("member"):
			return invalid("give ?member= together with ?type=, which is hash, set, zset, list or stream")
		case slices.ContainsFunc([]string{"ttl", "raw", "peek", "cursor", "after", "detail"}, query.Has), unconditional(s.r) != nil:
			return invalid("a request for one member takes no other parameter, and no condition")
		}
		return onMember(s, key, m)
	}
}

func getMember(s *session, key string, m sheet.Member) error {
	if m.Type == "stream" {
		return getEntry(s, key, m.Name)
	}
	reply, err := s.Do(s.r.Context(), memberCommands[m.Type].get, key, m.Name)
	if err != nil {
		return err
	} else if reply == nil || reply == int64(0) {
		return errNoMember
	}
	value, _ := reply.(string)
	return s.reply(memberOf(m, value))
}

// withValue is a command that gives a member a value.
func withValue(name, key string, m sheet.Member, value any) []any {
	if m.Type == "zset" {
		return []any{name, key, value, m.Name}
	}
	return []any{name, key, m.Name, value}
}

func putMember(s *session, key string, m sheet.Member) error {
	value, err := bodyOf(s.w, s.r)
	if err != nil {
		return err
	} else if m.Type == "stream" {
		return invalid(`an entry never changes; POST {"append": {...}} to its key for a new one`)
	} else if problem := m.Problem(string(value)); problem != "" && m.Type != "list" { // an index may be negative
		return invalid("%s", problem)
	}
	command := withValue(memberCommands[m.Type].put, key, m, value)
	if m.Type == "set" {
		command = command[:3]
	}
	_, err = s.write(command...)
	return s.conclude(nil, "OK", err)
}

func deleteMember(s *session, key string, m sheet.Member) error {
	if m.Type == "list" {
		return invalid(`an index is no lasting name; POST {"pop": "left"} or {"pop": "right"} to the key`)
	}
	return s.apply(errNoMember, memberCommands[m.Type].remove, key, m.Name)
}

func incrementMember(s *session, key string, m sheet.Member) error {
	var request struct {
		Increment *int64 `json:"increment"`
	}
	if sound, err := s.decode(&request); err != nil {
		return err
	} else if !sound || request.Increment == nil || memberCommands[m.Type].add == "" {
		return invalid(`the body must be {"increment": N}, with a whole number of 64 bits, and the type hash or zset`)
	}
	total, err := s.write(withValue(memberCommands[m.Type].add, key, m, *request.Increment)...)
	if err != nil {
		return err
	}
	return s.reply(memberOf(m, fmt.Sprint(total)))
}

// listMembers gives the entry of a collection the page that the query asks for.
func listMembers(s *session, key string, e *entry) error {
	if e.Type == "stream" {
		return listEntries(s, key, e)
	} else if e.Type == "list" {
		return listItems(s, key, e)
	}
	members, next, err := s.MembersPage(s.r.Context(), key, e.Type, cmp.Or(s.r.URL.Query().Get("cursor"), "0"), maxValues)
	for _, m := range members {
		e.Members = append(e.Members, memberOf(sheet.Member{Type: e.Type, Name: m.Name}, m.Value))
	}
	if next != "0" {
		e.Cursor = next
	}
	return err
}

// withTypes gives one to each entry that has no value, and leaves out those that have been deleted.
func withTypes(s *session, entries []entry) (kept []entry, err error) {
	var questions [][]any
	for _, e := range entries {
		if !e.Exists() {
			questions = append(questions, []any{"TYPE", e.Text()})
		}
	}
	answers := s.DoMany(s.r.Context(), questions...)
	for _, e := range entries {
		if !e.Exists() {
			e.Type, _ = answers[0].Value.(string)
			err, answers = cmp.Or(err, answers[0].Err), answers[1:]
		}
		if _, isCollection := memberCommands[e.Type]; isCollection || e.Exists() {
			kept = append(kept, e)
		}
	}
	return append([]entry{}, kept...), err
}

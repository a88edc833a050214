package sheet

import (
	"fmt"
	"net/url"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// A collection takes a row for each member. The value is a field's, a score, an item, an entry's packed fields, or empty.

// A Member says which member of its key a value is. The zero Member is for a string.
type Member struct{ Type, Name string }

// A JSONMember is a Member in the answers of the HTTP API and the command line.
type JSONMember struct {
	Type         string  `json:"type,omitempty"`
	Member       *string `json:"member,omitempty"`
	MemberBase64 []byte  `json:"member_base64,omitempty"`
}

// JSON has no field for a string.
func (m Member) JSON() (j JSONMember) {
	if j.Type = m.Type; m.Type != "" {
		j.Member, j.MemberBase64 = textOrBytes(m.Name)
	}
	return j
}

// fileMember is a JSONMember under names that no user's own file has.
type fileMember struct {
	Type         string  `json:"atoll_type,omitempty"`
	Member       *string `json:"atoll_member,omitempty"`
	MemberBase64 []byte  `json:"atoll_member_base64,omitempty"`
}

const typeField, memberField = "atoll_type", "atoll_member"

// mark is m in a CSV file's third column.
func (m Member) mark() string { return m.Type + ":" + url.QueryEscape(m.Name) }

// takeMark reports whether a mark is a Member's.
func (m *Member) takeMark(mark string) bool {
	kind, escaped, cut := strings.Cut(mark, ":")
	name, err := url.QueryUnescape(escaped)
	t, _ := record.TypeNamed(kind)
	if !cut || err != nil || t == record.TypeString {
		return false
	}
	*m = Member{t.String(), name}
	return true
}

// Problem says why a key cannot have m with this value, or is "".
func (m Member) Problem(value string) string {
	t, _ := record.TypeNamed(m.Type)
	_, isScore := record.ParseScore([]byte(value))
	_, isPlace := collection.ParsePlace([]byte(m.Name))
	switch {
	case t == record.TypeString:
		return fmt.Sprintf("the type %.80q is not hash, set, zset, list or stream", m.Type)
	case len(m.Name) > t.MaxNameBytes():
		return fmt.Sprintf("the member is longer than %d bytes", t.MaxNameBytes())
	case t == record.TypeSortedSet && !isScore:
		return fmt.Sprintf("the score %.80q is not a number", value)
	case t == record.TypeSet && value != "":
		return "a member of a set can have no value"
	case t == record.TypeList && !isPlace:
		return fmt.Sprintf("the place %.80q of a list's item is neither one from an export, nor a number from 0 on", m.Name)
	case t == record.TypeStream:
		_, problem := stream.Loaded(m.Name, []byte(value))
		return problem
	}
	return ""
}

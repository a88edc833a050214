package web

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"atoll/client"
	"atoll/internal/api/sheet"
	"atoll/internal/data/phrase"
)

// entriesPerPage is halved while a page is too large for the node.
const entriesPerPage = 100

// memberOfEntry has the entry's ID for a name, and its fields as a hash would.
func memberOfEntry(e client.StreamEntry) member {
	m := member{JSONMember: sheet.Member{Type: "stream", Name: e.ID}.JSON()}
	for _, f := range e.Fields {
		field := memberOf(sheet.Member{Type: "hash", Name: f.Name}, f.Value)
		field.Type = ""
		m.Fields = append(m.Fields, field)
	}
	return m
}

func listEntries(s *session, key string, e *entry) error {
	for count := entriesPerPage; ; count /= 2 {
		entries, err := s.Entries(s.r.Context(), key, s.r.URL.Query().Get("cursor"), count)
		if tooLarge(err) && count > 1 {
			continue
		}
		for _, one := range entries {
			e.Members = append(e.Members, memberOfEntry(one))
		}
		if len(entries) == count {
			e.Cursor = entries[count-1].ID
		}
		return err
	}
}

func tooLarge(err error) bool {
	return err != nil && strings.Contains(err.Error(), phrase.ReplyTooLarge)
}

// followStream answers for a missing key too, since its reader may come first.
func followStream(s *session, key string) error {
	query := s.r.URL.Query()
	if slices.ContainsFunc([]string{"raw", "peek", "cursor"}, query.Has) || unconditional(s.r) != nil {
		return invalid("?after= takes no other parameter, and no condition")
	}
	e := entry{Pair: sheet.PairOf(key, "", false), Type: "stream", Cursor: cmp.Or(query.Get("after"), "0")}
	after := e.Cursor
	if after == "$" || after == "+" { // as a cursor, each would stand for a later end every time
		after, e.Cursor = "+", "0"
	}
	entries, err := s.NextEntries(s.r.Context(), key, after, entriesPerPage)
	if err != nil {
		return err
	}
	for _, one := range entries {
		if e.Cursor = one.ID; query.Get("after") != "$" {
			e.Members = append(e.Members, memberOfEntry(one))
		}
	}
	return s.reply(e)
}

func getEntry(s *session, key, id string) error {
	e, err := s.EntryByID(s.r.Context(), key, id)
	if errors.Is(err, client.ErrNotFound) {
		return errNoMember
	} else if err != nil {
		return err
	}
	return s.reply(memberOfEntry(e))
}

package web

import (
	"cmp"
	"context"
	"strconv"

	"atoll/client"
	"atoll/internal/api/sheet"
)

const (
	defaultLimit = 100
	maxLimit     = 1000
	// maxValues keeps a page of the largest values to a few MiB of the node's memory.
	maxValues = 100
)

type page struct {
	Keys   []entry `json:"keys"`
	Cursor string  `json:"cursor,omitempty"` // absent on the last page
}

type scanner func(ctx context.Context, cursor, pattern string, count int) (keys []string, next string, err error)

func listKeys(s *session) error {
	withValues, err := flagOf(s.r, "values")
	if err != nil {
		return err
	}
	if !withValues {
		return listBare(s, s.ScanPage)
	}
	keys, next, err := scan(s, s.ScanPage, maxValues)
	if err != nil {
		return err
	}
	values, err := s.GetMany(s.r.Context(), keys...)
	if err != nil {
		return err
	}
	p := pageOf(keys, values, next)
	if p.Keys, err = withTypes(s, p.Keys); err != nil {
		return err
	}
	return s.reply(p)
}

func listConflicted(s *session) error { return listBare(s, s.ConflictedPage) }

func listBare(s *session, step scanner) error {
	keys, next, err := scan(s, step, maxLimit)
	if err != nil {
		return err
	}
	return s.reply(pageOf(keys, nil, next))
}

// scan takes the step that the query asks for. next is "" after the last.
func scan(s *session, step scanner, most int) (keys []string, next string, err error) {
	query := s.r.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultLimit)))
	if err != nil || limit < 1 || limit > most {
		return nil, "", invalid("limit must be from 1 to %d", most)
	}
	keys, next, err = step(s.r.Context(), cmp.Or(query.Get("cursor"), "0"), client.Prefix(query.Get("prefix")), limit)
	if next == "0" {
		next = ""
	}
	return keys, next, err
}

func pageOf(keys []string, values map[string]string, next string) page {
	p := page{make([]entry, len(keys)), next}
	for i, key := range keys {
		value, ok := values[key]
		p.Keys[i] = entry{Pair: sheet.PairOf(key, value, ok)}
	}
	return p
}

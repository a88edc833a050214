package web

import (
	"errors"
	"math"
	"slices"
	"strconv"

	"atoll/client"
	"atoll/internal/api/sheet"
	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

// A read with ?detail is for people to look at, and takes more commands.

// lastPage is a cursor for the types that have an order of their own.
const lastPage = "last"

var counters = map[string]string{"hash": "HLEN", "set": "SCARD", "zset": "ZCARD", "list": "LLEN", "stream": "XLEN"}

// addDetail gives an entry its size and a page in its own order, or else any shares.
func addDetail(s *session, key string, value string, e *entry) error {
	if e.Type == "" {
		return addShares(s, key, value, e)
	}
	size, err := s.Do(s.r.Context(), counters[e.Type], key)
	if n, _ := size.(int64); err == nil {
		e.Size = int(n)
	} else if !errors.Is(err, client.ErrForbidden) {
		return err
	}
	switch {
	case e.Type == "zset":
		return listByScore(s, key, e)
	case e.Type == "stream" && s.r.URL.Query().Get("cursor") == lastPage:
		return listLastEntries(s, key, e)
	}
	return listMembers(s, key, e)
}

func addShares(s *session, key, value string, e *entry) error {
	if _, isNumber := record.ParseInt([]byte(value)); !isNumber {
		return nil
	}
	dumps, err := s.DumpMany(s.r.Context(), key)
	if err == nil {
		e.Shares = dumps[0].Shares
	} else if errors.Is(err, client.ErrForbidden) {
		return nil
	}
	return err
}

// firstIndex reads the cursor of a type whose members are numbered.
func firstIndex(s *session, e *entry) (int64, error) {
	switch cursor := s.r.URL.Query().Get("cursor"); {
	case cursor == "":
		return 0, nil
	case cursor == lastPage && s.r.URL.Query().Has("detail"):
		return int64(max(e.Size-entriesPerPage, 0)), nil
	default:
		first, err := strconv.ParseUint(cursor, 10, 62)
		if err != nil {
			return 0, invalid("the cursor must be one from the page before")
		}
		return int64(first), nil
	}
}

func listByScore(s *session, key string, e *entry) error {
	first, err := firstIndex(s, e)
	if err != nil {
		return err
	}
	reply, err := s.Do(s.r.Context(), "ZRANGE", key, first, first+entriesPerPage, "WITHSCORES")
	words, _ := reply.([]any)
	for pair := range slices.Chunk(words, 2) {
		if len(e.Members) == entriesPerPage {
			e.Cursor = strconv.FormatInt(first+entriesPerPage, 10)
			break
		}
		name, _ := pair[0].(string)
		score, _ := pair[len(pair)-1].(string)
		m := memberOf(sheet.Member{Type: e.Type, Name: name}, score)
		m.Position = positionOf(score)
		e.Members = append(e.Members, m)
	}
	return err
}

// positionOf is nil for a score that is hardly from GEOADD. Times in milliseconds lie below those.
func positionOf(text string) []float64 {
	score, _ := record.ParseScore([]byte(text))
	if score < 1<<44 || score >= 1<<52 || score != math.Trunc(score) {
		return nil
	}
	p := collection.PointAt(score)
	return []float64{p.Longitude, p.Latitude}
}

func listLastEntries(s *session, key string, e *entry) error {
	for count := entriesPerPage; ; count /= 2 {
		entries, err := s.LastEntries(s.r.Context(), key, count)
		if tooLarge(err) && count > 1 {
			continue
		}
		for _, one := range entries {
			e.Members = append(e.Members, memberOfEntry(one))
		}
		return err
	}
}

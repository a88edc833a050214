package web

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"unicode/utf8"

	"atoll/client"
	"atoll/internal/api/sheet"
)

// An entry is a key with what is known of it.
type entry struct {
	sheet.Pair
	Version   string `json:"version,omitempty"`
	ExpiresAt string `json:"expires_at,omitempty"`
	Conflicts *int   `json:"conflicts,omitempty"`
	AgeMS     *int64 `json:"age_ms,omitempty"`

	// A collection has no value.
	Type    string   `json:"type,omitempty"`
	Members []member `json:"members,omitempty"`
	Cursor  string   `json:"cursor,omitempty"` // for the next page of those
	Size    int      `json:"size,omitempty"`   // with detail, or of a peeked one, which has no next page

	Shares map[string]int64 `json:"shares,omitempty"` // of a stock, with detail
}

func getKey(s *session, key string) error {
	raw, rawErr := flagOf(s.r, "raw")
	peek, peekErr := flagOf(s.r, "peek")
	detail, detailErr := flagOf(s.r, "detail")
	switch {
	case cmp.Or(rawErr, peekErr, detailErr) != nil:
		return cmp.Or(rawErr, peekErr, detailErr)
	case s.r.URL.Query().Has("after"):
		return followStream(s, key)
	case raw && peek:
		return invalid("give raw or peek, not both: a peeked value needs its age beside it")
	case peek:
		return peekKey(s, key)
	}
	e, err := entryOf(s.r.Context(), s, key)
	if e.Version == "" && e.Exists && s.r.Header.Get("If-Match") != "" {
		e, err = s.Inspect(s.r.Context(), key)
	}
	if err != nil {
		return err
	}
	if !e.Exists {
		missing := *errNoKey
		missing.Version = e.Version
		return &missing
	}
	etag := `"` + e.Version + `"`
	if e.Version != "" {
		s.w.Header().Set("ETag", etag)
	}
	switch match := s.r.Header.Values("If-Match"); {
	case len(match) > 0 && !lists(match, etag):
		return errCondition
	case lists(s.r.Header.Values("If-None-Match"), etag):
		return s.replyEmpty(http.StatusNotModified)
	case raw && e.Type != "":
		return invalid("the key is a %s, which has no raw value", e.Type)
	case raw:
		s.giveToken()
		return replyRaw(s.w, "application/octet-stream", e.Value)
	}
	reply := entry{Pair: sheet.PairOf(key, e.Value, e.Type == ""), Type: e.Type, Version: e.Version, ExpiresAt: sheet.DeadlineText(e.ExpiresAt)}
	if e.Conflicts >= 0 {
		reply.Conflicts = &e.Conflicts
	}
	if detail {
		err = addDetail(s, key, e.Value, &reply)
	} else if e.Type != "" {
		err = listMembers(s, key, &reply)
	}
	if err != nil {
		return err
	}
	return s.reply(reply)
}

func peekKey(s *session, key string) error {
	glimpse, err := s.Peek(s.r.Context(), key)
	if err != nil {
		return err
	}
	// Not 404 for a missing key: that too is old news, and needs its age.
	e := entry{Pair: sheet.PairOf(key, glimpse.Value, glimpse.Exists && glimpse.Type == ""), Type: glimpse.Type}
	for _, m := range glimpse.Members {
		e.Members, e.Size = append(e.Members, memberOf(sheet.Member{Type: e.Type, Name: m.Name}, m.Value)), glimpse.Size
	}
	if glimpse.Age >= 0 {
		e.AgeMS = new(glimpse.Age.Milliseconds())
	}
	return s.reply(e)
}

func putKey(s *session, key string) error {
	when, err := conditionOf(s.r)
	if err != nil {
		return err
	}
	ttl, err := ttlOf(s.r, "keep", "KEEPTTL")
	if err != nil {
		return err
	}
	value, err := bodyOf(s.w, s.r)
	command := []any{"SET", key, value}
	switch {
	case err != nil:
		return err
	case when.version != "":
		command = []any{"ATOLL.SETIF", key, when.version, value}
	case when.absent:
		command = append(command, "NX")
	case when.present:
		command = append(command, "XX")
	}
	return s.apply(errCondition, append(command, ttl...)...)
}

func retimeKey(s *session, key string) error {
	ttl, err := ttlOf(s.r, "none", "PERSIST")
	if err = cmp.Or(err, unconditional(s.r)); err != nil {
		return err
	} else if ttl == nil {
		return invalid("give ?ttl=SECONDS or ?ttl=none; to set a value, use PUT")
	}
	command := []any{"ATOLL.EXEC", 2, "PERSIST", key, 2, "EXISTS", key} // PERSIST gives 0 for a key with no deadline too
	if len(ttl) > 1 {
		command = []any{"PEXPIRE", key, ttl[1]}
	}
	result, err := s.write(command...)
	if errors.Is(err, client.ErrForbidden) && len(ttl) == 1 { // a user may have no right to transactions
		if result, err = s.write("PERSIST", key); err == nil && result == int64(0) {
			result, err = s.Do(s.r.Context(), "EXISTS", key)
		}
	}
	if errors.Is(err, client.ErrForbidden) { // a user may have the rights to strings alone
		return s.apply(errNoKey, append([]any{"GETEX", key}, ttl...)...)
	} else if both, ok := result.([]any); ok {
		result = both[1]
	}
	return s.conclude(errNoKey, result, err)
}

func deleteKey(s *session, key string) error {
	switch when, err := conditionOf(s.r); {
	case err != nil:
		return err
	case when.absent:
		return invalid("a delete takes no If-None-Match")
	case when.version != "":
		return s.apply(errCondition, "ATOLL.DELIF", key, when.version)
	case when.present:
		return s.apply(errCondition, "DEL", key)
	}
	return s.apply(errNoKey, "DEL", key)
}

// decode reports whether the request's body is JSON that fits a struct.
func (s *session) decode(into any) (sound bool, err error) {
	body, err := bodyOf(s.w, s.r)
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return json.Valid(body) && utf8.Valid(body) && decodesExactly(body) && decoder.Decode(into) == nil, err
}

// decodesExactly reports whether valid JSON has no null for an item, and no half of a surrogate pair. The decoder would make up a value.
func decodesExactly(body []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(body))
	for depth := 0; ; {
		from := decoder.InputOffset()
		token, err := decoder.Token()
		switch text, _ := token.(string); {
		case err != nil:
			return err == io.EOF
		case token == nil && depth > 1, sheet.HasHalfPair(body[from:decoder.InputOffset()], text):
			return false
		case token == json.Delim('['), token == json.Delim('{'):
			depth++
		case token == json.Delim(']'), token == json.Delim('}'):
			depth--
		}
	}
}

func incrementKey(s *session, key string) error {
	if err := unconditional(s.r); err != nil {
		return err
	}
	var request struct {
		Increment *int64            `json:"increment"`
		Take      *int64            `json:"take"`
		Put       *int64            `json:"put"`
		Stock     map[string]int64  `json:"stock"`
		Append    map[string]string `json:"append"`
		LPush     []string          `json:"lpush"`
		RPush     []string          `json:"rpush"`
		Pop       *string           `json:"pop"`
	}
	sound, err := s.decode(&request)
	if err != nil {
		return err
	}
	var commands [][]any
	for name, n := range map[string]*int64{"INCRBY": request.Increment, "ATOLL.TAKE": request.Take, "ATOLL.PUT": request.Put} {
		if n != nil {
			commands = append(commands, []any{name, key, *n})
		}
	}
	if len(request.Stock) > 0 {
		commands = append(commands, withPairs(request.Stock, "ATOLL.STOCK", key))
	}
	answer := "total"
	if len(request.Append) > 0 {
		commands, answer = append(commands, withPairs(request.Append, "XADD", key, "*")), "id"
	}
	for name, items := range map[string][]string{"LPUSH": request.LPush, "RPUSH": request.RPush} {
		if len(items) > 0 {
			command := []any{name, key}
			for _, item := range items {
				command = append(command, item)
			}
			commands, answer = append(commands, command), "length"
		}
	}
	if request.Pop != nil {
		name, isEnd := map[string]string{"left": "LPOP", "right": "RPOP"}[*request.Pop]
		if sound && isEnd && len(commands) == 0 {
			return popItem(s, key, name)
		}
		sound = false
	}
	if !sound || len(commands) != 1 {
		return invalid(`the body must be {"increment": N}, with a whole number of 64 bits, or {"take": N}, {"put": N}, {"stock": {"SITE": N}}, {"append": {"FIELD": "VALUE"}}, {"lpush": ["ITEM"]}, {"rpush": ["ITEM"]}, or {"pop": "left"} or "right"; to set a value, use PUT`)
	}
	total, err := s.write(commands[0]...)
	if err != nil {
		return err
	}
	return s.reply(map[string]any{answer: total})
}

// withPairs sorts them, since a resend must be the same command.
func withPairs[V any](pairs map[string]V, command ...any) []any {
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		command = append(command, name, pairs[name])
	}
	return command
}

package web

import (
	"net/http"
	"time"

	"atoll/internal/sheet"
)

var errNoConflict = &problem{status: http.StatusNotFound, Code: "NOT_FOUND", Message: "the key has no conflict with that version"}

// A loser is a write that lost a merge.
type loser struct {
	sheet.JSONValue
	Version string    `json:"version"`
	Time    time.Time `json:"time"`
	Node    string    `json:"node"`
}

func getConflicts(s *session, key string) error {
	conflicts, err := s.Conflicts(s.r.Context(), key)
	if err != nil {
		return err
	}
	losers := make([]loser, len(conflicts))
	for i, c := range conflicts {
		losers[i] = loser{sheet.ValueOf(c.Value, c.Exists), c.Version, c.Time, c.Node}
	}
	return s.reply(map[string][]loser{"conflicts": losers})
}

// settleConflict sends a command that takes a key and the version of one of its conflicts.
func settleConflict(command string) func(*session, string) error {
	return func(s *session, key string) error {
		version := s.r.URL.Query().Get("version")
		if version == "" {
			return invalid("give the conflict's version, as ?version=")
		}
		if err := unconditional(s.r); err != nil {
			return err
		}
		return s.apply(errNoConflict, command, key, version)
	}
}

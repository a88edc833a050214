package web

import (
	"net/http"
	"time"

	"atoll/internal/api/sheet"
)

var errNoConflict = &problem{status: http.StatusNotFound, Code: "NOT_FOUND", Message: "the key has no conflict with that version"}

// A loser is a write that lost a merge.
type loser struct {
	sheet.JSONMember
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
		losers[i] = loser{sheet.Member{Type: c.Type, Name: c.Member}.JSON(), sheet.ValueOf(c.Value, c.Exists), c.Version, c.Time, c.Node}
	}
	return s.reply(map[string][]loser{"conflicts": losers})
}

var errNoVersion = invalid("give the conflict's version, as ?version=")

func restoreConflict(s *session, key string) error {
	version := s.r.URL.Query().Get("version")
	switch when, err := conditionOf(s.r); {
	case version == "":
		return errNoVersion
	case err != nil || when.absent || when.present:
		return invalid("a restore takes one condition: If-Match with the key's ETag")
	case when.version == "":
		return s.apply(errNoConflict, "ATOLL.RESTORE", key, version)
	default:
		result, err := s.write("ATOLL.RESTOREIF", key, when.version, version)
		if err == nil && result == nil {
			return errCondition
		}
		return s.conclude(errNoConflict, result, err)
	}
}

func dismissConflict(s *session, key string) error {
	version := s.r.URL.Query().Get("version")
	if version == "" {
		return errNoVersion
	}
	if err := unconditional(s.r); err != nil {
		return err
	}
	return s.apply(errNoConflict, "ATOLL.DISMISS", key, version)
}

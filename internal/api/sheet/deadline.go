package sheet

import (
	"cmp"
	"fmt"
	"time"
)

// lastTime is the last that RFC 3339 can write.
var lastTime = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)

// DeadlineText is a deadline in RFC 3339, or "" for the zero Time.
func DeadlineText(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	if t.After(lastTime) {
		t = lastTime
	}
	return t.UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

func (row *Row) takeDeadline(text string) {
	var err error
	if row.ExpiresAt, err = time.Parse(time.RFC3339, text); err != nil || row.ExpiresAt.IsZero() {
		row.Problem = cmp.Or(row.Problem, fmt.Sprintf("the deadline %.80q is not a time such as 2030-01-31T12:00:00Z", text))
	}
}

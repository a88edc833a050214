package sheet

import (
	"cmp"
	"fmt"
	"strings"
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

// takeDeadline needs a zone, since the file's writer may have been anywhere.
func (row *Row) takeDeadline(text string) {
	for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
		if row.ExpiresAt, _ = time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(text, " ", "T", 1)); !row.ExpiresAt.IsZero() {
			return
		}
	}
	row.Problem = cmp.Or(row.Problem, fmt.Sprintf("the deadline %.80q is not a time such as 2030-01-31T12:00:00Z", text))
}

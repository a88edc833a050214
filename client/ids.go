package client

import (
	"crypto/rand"
	"fmt"
	"time"
)

const idFormat = "go-%x-%s" // Unix seconds, then random text

// newID dates an ID, so that any process can tell when an island may have forgotten it.
func newID(now time.Time) string { return fmt.Sprintf(idFormat, now.Unix(), rand.Text()) }

// expired reports that an ID from newID is too old to trust, or from a clock too far off.
func expired(id string) bool {
	var seconds int64
	_, err := fmt.Sscanf(id, idFormat, &seconds, new(string))
	return err == nil && time.Since(time.Unix(seconds, 0)).Abs() > trustIDsFor
}

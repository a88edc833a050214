package client

import (
	"crypto/rand"
	"fmt"
	"time"
)

// An ID has this process's mark, the seconds of its wall clock and of its steady
// one, and random text. Another process's clocks could be off by any amount.
var (
	started  = time.Now()
	idFormat = "go-" + rand.Text()[:12] + "-%x-%x-%s"
)

func newID(now time.Time) string {
	return fmt.Sprintf(idFormat, now.Unix(), int64(now.Sub(started)/time.Second), rand.Text())
}

// ageOfID is at least the age of an ID that this process made.
func ageOfID(id string) (age time.Duration, ours bool) {
	var wall, steady int64
	_, err := fmt.Sscanf(id, idFormat, &wall, &steady, new(string))
	return max(time.Since(time.Unix(wall, 0)), time.Since(started)-time.Duration(steady)*time.Second), err == nil
}

// since reads the wall clock too, since the steady one stops while a machine sleeps.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }

// question asks for the outcome of an ID that was first sent age ago.
func question(id string, age time.Duration) []any {
	return []any{"ATOLL.OUTCOME", id, "SINCE", int64(max(age, 0)/time.Second) + 1}
}

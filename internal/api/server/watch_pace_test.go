package server

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestValuesDoNotPileUpInTheSocketOfAnAppOnTheNodesMachine(t *testing.T) {
	f := start(t, Config{})
	app, slow := f.dial(), f.dial()
	slow.script("ATOLL.WATCH k", "[synced]")
	app.script("SET k first", "+OK")
	time.Sleep(2 * lagCheck)
	const writes = 50
	for i := range writes {
		app.script(fmt.Sprint("SET k ", i), "+OK")
		time.Sleep(10 * time.Millisecond)
	}
	app.script("SET k last", "+OK")
	old := 0
	for !strings.HasPrefix(slow.reply(), "[value k last") {
		old++
	}
	if _, err := diagSocket(); err == nil && old > writes/2 {
		t.Errorf("%d values that had been replaced came first", old)
	}
}

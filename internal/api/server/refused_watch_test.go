package server

import (
	"testing"
	"time"
)

func TestARefusedWatchSpoilsOnlyWhatItsAppGoesOnWith(t *testing.T) {
	const ran, spoilt = "[+PONG]", "[]"
	for name, c := range map[string]struct {
		behind, then []string // the first is pipelined with the WATCH
		rest         time.Duration
		want         string
	}{
		"the next borrower":              {then: []string{"GET other", "nil"}, want: ran},
		"one with a watch of its own":    {then: []string{"WATCH other", "+OK"}, want: ran},
		"one that comes after a rest":    {then: []string{"GET beds", "nil"}, rest: pooledAfter, want: ran},
		"an app that reads the key":      {then: []string{"PING", "+PONG", "GET beds", "nil"}, want: spoilt},
		"one that had not seen the word": {behind: []string{"PING", "+PONG"}, then: []string{"GET other", "nil"}, want: spoilt},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			f.upgraded.Store(true)
			app := f.dial()
			app.script("CLIENT SETINFO lib-name any", "+OK")
			f.stale.Store(true)
			f.hopeless.Store(true)
			app.script(append([]string{"WATCH beds", "-STALE ..."}, c.behind...)...)
			f.stale.Store(false)
			f.hopeless.Store(false)
			time.Sleep(c.rest)
			app.script(c.then...)
			app.script("MULTI", "+OK", "PING", "+QUEUED", "EXEC", c.want)
		})
	}
}

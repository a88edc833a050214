package server

import (
	"testing"
	"time"
)

func TestWhichWritesKeepWhatTheyReplace(t *testing.T) {
	for name, c := range map[string]struct {
		dialsLate, staysOpen, rivalCloses, counts bool
		want                                      bool
	}{
		"a held write and close":           {counts: true, want: true},
		"the same, if the app has left":    {rivalCloses: true, want: true},
		"a proxy that connects afterwards": {dialsLate: true, want: true},
		"one script after another":         {dialsLate: true, rivalCloses: true},
		"a pool's idle connection":         {staysOpen: true},
	} {
		f := start(t, Config{})
		app, proxy := f.dial(), f.dial()
		time.Sleep(briefBurst)
		if c.counts { // after a SET it would be refused
			app.script("INCR k", ":1")
		} else {
			app.script("SET k new", "+OK")
		}
		saved := f.MeshTime(f.Now())
		if c.rivalCloses {
			app.CloseWrite()
			app.expect("EOF")
		}
		if time.Sleep(briefBurst); c.dialsLate {
			proxy = f.dial()
		}
		f.stall()
		f.server.starting.Lock() // so that the close is there in time
		if proxy.send("SET k old"); !c.staysOpen {
			proxy.CloseWrite()
		}
		f.server.starting.Unlock()
		f.awaitOps(1)
		if spared := f.takeWaiting().Ops[0].Spared; (spared.Since != 0 && spared.Since <= saved && spared.OwnNodes) != c.want {
			t.Errorf("%s: a value was saved by %d, and the write spares %+v", name, saved, spared)
		}
	}
}

// The proxy takes the reply, as a script does that has closed only its side. A refusal is true for both.
func TestAWriteThatAProxyHeldBrieflyDoesNotReplaceItsAppsNext(t *testing.T) {
	for _, c := range []struct{ next, want string }{{"SET k new", "new"}, {"DEL k", "nil"}} {
		f := start(t, Config{})
		app := f.dial()
		ours, theirs := connectedSockets(t)
		serve := f.accept(ours, 2*briefBurst)
		app.send(c.next)
		app.reply()
		sendWithClose(theirs, "SET k old")
		serve()
		app.script("GET k", c.want)
	}
}

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"atoll/client"
)

// A shelter's free beds are a stock, such as "beds:North school", so no bed is given out twice.
// A stock cannot be deleted, so another key marks a shelter as closed.
const (
	watched      = "beds"
	prefix       = watched + ":"
	closedPrefix = watched + "-closed:"
)

//go:embed page
var files embed.FS

type board struct{ store *client.Client }

func newBoard(store *client.Client) http.Handler {
	b, mux := board{store}, http.NewServeMux()
	page, _ := fs.Sub(files, "page") // fails only for a malformed name
	mux.Handle("GET /", http.FileServerFS(page))
	mux.HandleFunc("GET /events", b.events)
	mux.HandleFunc("POST /change", b.change)
	return http.MaxBytesHandler(http.NewCrossOriginProtection().Handler(mux), 4<<10)
}

// events passes a watch on to the page: every shelter's count, then each change.
func (b board) events(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/event-stream")
	var sending sync.Mutex
	send := func(kind string, data any) {
		sending.Lock()
		defer sending.Unlock()
		text, _ := json.Marshal(data) // strings always encode
		fmt.Fprintf(w, "event: %s\ndata: %s\n\n", kind, text)
		_ = http.NewResponseController(w).Flush() // a page that has left ends the context
	}
	// A link that has gone silent looks like a quiet board, unless the page expects something.
	ctx, stop := context.WithCancel(r.Context())
	var beats sync.WaitGroup
	defer beats.Wait()
	defer stop()
	beats.Go(func() {
		for tick := time.Tick(time.Second); ; {
			select {
			case <-tick:
				send("beat", nil)
			case <-ctx.Done():
				return
			}
		}
	})
	for event, err := range b.store.Watch(ctx, watched) {
		shelter, isCount := strings.CutPrefix(event.Key, prefix)
		closed, isMark := strings.CutPrefix(event.Key, closedPrefix)
		switch {
		case err != nil:
			send("interrupted", err.Error())
		case isCount && event.Kind == client.Changed:
			send("count", []string{shelter, event.Value})
		case isMark:
			send("closed", []any{closed, event.Kind == client.Changed})
		case event.Kind == client.Synced:
			send("synced", nil)
		case event.Kind == client.Interrupted:
			send("interrupted", event.Cause.Error())
		}
	}
}

// change makes one write. The page learns its result from the watch, as all others do.
func (b board) change(w http.ResponseWriter, r *http.Request) {
	ctx, shelter := r.Context(), strings.TrimSpace(r.FormValue("shelter"))
	if shelter == "" || len(shelter) > 200 {
		http.Error(w, "Give the shelter a short name.", http.StatusBadRequest)
		return
	}
	var err error
	switch key := prefix + shelter; r.FormValue("action") {
	case "take":
		err = b.once(r, "ATOLL.TAKE", key, 1)
	case "free":
		err = b.once(r, "ATOLL.PUT", key, 1)
	case "add":
		beds, bad := strconv.ParseUint(r.FormValue("beds"), 10, 20)
		if bad != nil {
			http.Error(w, "Give the beds as a whole number, up to a million.", http.StatusBadRequest)
			return
		}
		if _, err = b.store.Delete(ctx, closedPrefix+shelter); err == nil {
			err = b.once(r, "ATOLL.STOCK", key, "", int(beds)) // to the share of the node's own site
		}
	case "close":
		err = b.store.Set(ctx, closedPrefix+shelter, "")
	default:
		http.Error(w, "The action must be take, free, add or close.", http.StatusBadRequest)
		return
	}
	switch {
	case errors.Is(err, client.ErrNoStock):
		http.Error(w, "No bed is left.", http.StatusConflict)
	case errors.Is(err, client.ErrNoShare):
		http.Error(w, "The other beds belong to a site that is out of reach.", http.StatusConflict)
	case errors.Is(err, client.ErrUncertain):
		http.Error(w, "This change may yet be saved. Check the count before you repeat it.", http.StatusGatewayTimeout)
	case err != nil:
		http.Error(w, "Not saved: "+err.Error(), http.StatusServiceUnavailable)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// once runs a command once for the page's ID, since a browser resends a request whose connection breaks.
func (b board) once(r *http.Request, command ...any) error {
	id := "bedboard:" + cmp.Or(r.FormValue("id"), rand.Text())
	_, err := b.store.Do(r.Context(), append([]any{"ATOLL.ONCE", id}, command...)...)
	return err
}

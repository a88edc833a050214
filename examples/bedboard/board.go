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

// Each shelter is one key, such as "beds:North school", that counts its free beds.
const prefix = "beds:"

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
	for event, err := range b.store.Watch(ctx, prefix) {
		shelter := strings.TrimPrefix(event.Key, prefix)
		switch {
		case err != nil:
			send("interrupted", err.Error())
		case event.Kind == client.Changed:
			send("count", []string{shelter, event.Value})
		case event.Kind == client.Deleted:
			send("closed", shelter)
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
	// Increments add up when islands merge. Of two counts, only the later would stand.
	case "take":
		err = b.add(r, key, -1)
	case "free":
		err = b.add(r, key, 1)
	case "count":
		beds, bad := strconv.ParseUint(r.FormValue("beds"), 10, 20)
		if bad != nil {
			http.Error(w, "Give the free beds as a whole number, up to a million.", http.StatusBadRequest)
			return
		}
		err = b.store.Set(ctx, key, strconv.FormatUint(beds, 10))
	case "close":
		_, err = b.store.Delete(ctx, key)
	default:
		http.Error(w, "The action must be take, free, count or close.", http.StatusBadRequest)
		return
	}
	switch {
	case errors.Is(err, client.ErrUncertain):
		http.Error(w, "This change may yet be saved. Check the count before you repeat it.", http.StatusGatewayTimeout)
	case err != nil:
		http.Error(w, "Not saved: "+err.Error(), http.StatusServiceUnavailable)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// add counts once for the page's ID, since a browser resends a request whose connection breaks.
func (b board) add(r *http.Request, key string, beds int) error {
	_, err := b.store.Do(r.Context(), "ATOLL.ONCE", "bedboard:"+cmp.Or(r.FormValue("id"), rand.Text()), "INCRBY", key, beds)
	return err
}

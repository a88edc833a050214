package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"atoll/client"
	"atoll/test/drill/browser"
	"atoll/test/drill/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

var must = meshtest.Must

func serve(t *testing.T, addr string) (url string, store *client.Client) {
	store, err := client.New(client.Options{Addrs: []string{addr}})
	must(t, err)
	server := httptest.NewUnstartedServer(nil)
	server.Config = newServer(store)
	server.Start()
	t.Cleanup(func() {
		store.Close()
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL, store
}

func TestBadChangesWriteNothing(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, role, addr string) {
		url, store := serve(t, addr)
		defer store.Set(t.Context(), closedPrefix+"Barn"+role, "")
		for _, c := range []struct {
			form, site string
			status     int
		}{
			{"action=add&shelter=Hall&beds=3", "same-origin", http.StatusNoContent},
			{"action=take&shelter=Hall", "cross-site", http.StatusForbidden},
			{"action=add&shelter=Hall&beds=-1", "", http.StatusBadRequest},
			{"action=add&shelter=Hall&beds=many", "", http.StatusBadRequest},
			{"action=add&shelter=+&beds=1", "", http.StatusBadRequest},
			{"action=burn&shelter=Hall", "", http.StatusBadRequest},
			{"action=take&shelter=Hall&more=" + strings.Repeat("x", 5000), "", http.StatusBadRequest},
		} {
			request, err := http.NewRequest("POST", url+"/change", strings.NewReader(strings.Replace(c.form, "Hall", "Barn"+role, 1)))
			must(t, err)
			request.Header = http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Sec-Fetch-Site": {c.site}}
			reply, err := http.DefaultClient.Do(request)
			must(t, err)
			reply.Body.Close()
			if beds, err := store.Get(t.Context(), prefix+"Barn"+role); reply.StatusCode != c.status || beds != "3" {
				t.Errorf("%.40s gave %s, and left %q, %v", c.form, reply.Status, beds, err)
			}
		}
	})
}

func TestAResentClickTakesOneBedAndAQuietBoardBeats(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	url, store := serve(t, m.Addr(meshtest.Keeper))
	shelter, id := meshtest.Prefix(t), rand.Text()
	defer store.Set(t.Context(), closedPrefix+shelter, "")
	_, err = store.Stock(t.Context(), prefix+shelter, "camp", 3)
	must(t, err)
	for range 2 {
		reply, err := http.PostForm(url+"/change", map[string][]string{"action": {"take"}, "shelter": {shelter}, "id": {id}})
		must(t, err)
		reply.Body.Close()
	}
	if beds, err := store.Get(t.Context(), prefix+shelter); beds != "2" {
		t.Errorf("one click left %q, %v", beds, err)
	}
	stream, err := (&http.Client{Timeout: meshtest.Patience}).Get(url + "/events")
	must(t, err)
	defer stream.Body.Close()
	for lines := bufio.NewScanner(stream.Body); lines.Text() != "event: beat"; {
		if !lines.Scan() {
			t.Fatal("no beat came:", lines.Err())
		}
	}
}

func TestASlowPageSkipsToTheLatestCounts(t *testing.T) {
	const rounds, most = 300, 100 // of 10 KB each; the page's own socket holds 128 KB
	m, err := meshtest.Calm()
	must(t, err)
	url, store := serve(t, m.Addr(meshtest.Keeper))
	key, padding := prefix+meshtest.Prefix(t), strings.Repeat("0", 10_000)
	defer store.Delete(t.Context(), key)
	stream, err := (&http.Client{Timeout: meshtest.Patience}).Get(url + "/events")
	must(t, err)
	defer stream.Body.Close()
	for i := range rounds {
		must(t, store.Set(t.Context(), key, fmt.Sprint(padding, i+1)))
		time.Sleep(3 * time.Millisecond)
	}
	old := 0
	for lines := bufio.NewScanner(stream.Body); !strings.Contains(lines.Text(), fmt.Sprint(padding, rounds, `"`)); {
		if strings.Contains(lines.Text(), padding) {
			old++
		}
		if !lines.Scan() || old > most {
			t.Fatalf("%d replaced counts came, and not the last: %v", old, lines.Err())
		}
	}
}

// A tab shows one board in a real browser.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T, url string) tab {
	ctx := browser.Open(t)
	must(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return tab{t, ctx}
}

func run[T any](b tab, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, meshtest.Patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	must(b.t, err)
	return result
}

func (b tab) shows(want string) {
	b.t.Helper()
	var got string
	defer func() {
		if got != want {
			b.t.Logf("the page shows %q", got)
		}
	}()
	meshtest.Await(b.t, fmt.Sprintf("the page to show %q", want), func() bool {
		got = run(b, chromedp.Evaluate[string](`[...document.querySelectorAll("#state, #problem:not(:empty), li:not([hidden]) :is(h2, p)")].map(e => e.textContent).join("|")`))
		return got == want
	})
}

func (b tab) press(action string) { run(b, chromedp.Click(chromedp.CSS("li [value="+action+"]"))) }

func TestTwoSitesCannotBothTakeTheLastBed(t *testing.T) {
	if testing.Short() {
		t.Skip("needs a browser and a mesh of its own")
	}
	m := meshtest.Start(t)
	baseURL, store := serve(t, m.Addr(meshtest.Cache))
	campURL, _ := serve(t, m.Addr("camp-1"))
	base, camp := openTab(t, baseURL), openTab(t, campURL)
	const name = "<b>Hall</b> & yard" // stays text
	base.shows("Live")
	run(base, chromedp.SendKeys(chromedp.CSS("[name=shelter]"), name))
	run(base, chromedp.SendKeys(chromedp.CSS("[name=beds]"), "2"))
	run(base, chromedp.Click(chromedp.CSS("form button")))
	camp.shows("Live|" + name + "|2 free")
	camp.press("take")
	base.shows("Live|" + name + "|1 free")
	camp.press("free")
	base.shows("Live|" + name + "|2 free")

	m.Split(t) // each site now has one bed in its share
	for _, side := range []tab{base, camp} {
		side.press("take")
		side.shows("Live|" + name + "|1 free")
	}
	const refusal = "The other beds belong to a site that is out of reach.\n|"
	base.press("take")
	base.shows("Live|" + refusal + name + "|1 free")
	m.Fault(t, "{do: heal}")
	base.shows("Live|" + refusal + name + "|0 free")
	camp.shows("Live|" + name + "|0 free")

	m.Fault(t, "{do: split, sides: [[camp-1], [rest]]}")
	camp.shows("Cut off: these counts may be old|" + name + "|0 free")
	reply, err := http.PostForm(baseURL+"/change", map[string][]string{"action": {"close"}, "shelter": {name}})
	must(t, err)
	reply.Body.Close()
	must(t, store.Set(t.Context(), prefix+"Pier", "7"))
	m.Fault(t, "{do: heal}")
	camp.shows("Live|Pier|7 free")
}

var picture = flag.String("picture", "", "save the README's picture in this `file`")

func TestThePageFitsAPhone(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	url, store := serve(t, m.Addr(meshtest.Keeper))
	must(t, store.MSet(t.Context(), map[string]string{prefix + "North school": "12", prefix + "Hall": "0", prefix + "Pier depot": "31", prefix + "Camp gym": "1"}))
	b := openTab(t, url)
	b.shows("Live|Camp gym|1 free|Hall|0 free|North school|12 free|Pier depot|31 free")
	run(b, chromedp.EmulateViewport(320, 640))
	if width := run(b, chromedp.Evaluate[int]("document.documentElement.scrollWidth")); width > 320 {
		t.Errorf("the page is %d pixels wide", width)
	}
	if *picture != "" {
		run(b, chromedp.EmulateViewport(760, 660))
		must(t, os.WriteFile(*picture, run(b, chromedp.CaptureScreenshot()), 0o644))
	}
}

package web_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/browser"
	"atoll/test/drill/meshtest"
	"atoll/test/drill/report"
)

// A tab is a phone's browser, which can resolve no name.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func openTab(t *testing.T) tab {
	b := tab{t, browser.Open(t)}
	b.do(chromedp.EmulateViewport(375, 700))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	meshtest.Must(b.t, chromedp.Do(b.ctx, steps...))
}

func (b tab) value(expression string) string {
	b.t.Helper()
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("(async () => String(await ("+expression+")))()", chromedp.EvalAwaitPromise))
	meshtest.Must(b.t, err)
	return text
}

// shows waits until an element is visible with part in its text.
func (b tab) shows(selector, part string) {
	b.t.Helper()
	query := fmt.Sprintf("[...document.querySelectorAll(%q)].filter((e) => e.checkVisibility()).map((e) => e.textContent)", selector)
	meshtest.Await(b.t, selector+" to show "+part, func() bool { return strings.Contains(b.value(query), part) })
	if over := b.value("document.documentElement.scrollWidth - innerWidth"); over != "0" && over[0] != '-' {
		b.t.Errorf("with %s, the page is %s pixels wider than a phone", part, over)
	}
}

func (b tab) press(label string) {
	b.t.Helper()
	b.do(chromedp.Click(fmt.Sprintf("//*[self::a or self::button or self::summary][contains(., '%s')]", label)))
}

func TestTheDashboardThroughASplit(t *testing.T) {
	t.Parallel()
	b, m := openTab(t), meshtest.Start(t)
	base, camp := callerOf(t, m, meshtest.Cache), callerOf(t, m, "camp-1")
	const markup, key = `<img src=x onerror="document.title='run'">`, "/v1/keys/ward%3Cb%3E%FF"
	b.do(chromedp.Navigate(base.base))
	b.shows(".verdict.good", "All 7 nodes in 2 sites are in touch")
	b.shows("#facts", "Hostbase-0Standbybase-1")
	b.shows("#map .label", "ms · 0")
	b.shows("#links", "127.")

	m.Split(t)
	b.shows(".verdict.bad", "Cut off: campUnreachable for ")
	b.shows("#map .bad", "cut off")
	b.shows("#map .down", "down")
	b.press("All nodes")
	b.shows("#nodes", "camp-1camp4 GiBunreachable for")
	camp.await(204, "", "PUT "+key, markup)
	time.Sleep(100 * time.Millisecond) // the later write wins
	base.await(204, "", "PUT "+key, "from base")

	m.Fault(t, "{do: heal}")
	b.shows(".verdict.good", "All 7 nodes")
	meshtest.Await(t, "a wait on the plot", func() bool { return b.value(`document.querySelector("#waits .line").getAttribute("d")`) != "" })
	base.await(200, "key_base64", "GET /v1/conflicts", "")
	b.press("Conflicts")
	b.press(`\x77\x61`)
	b.shows(".loser", "written on camp-1")
	b.shows(".loser pre", markup)
	// The opened key follows writes and deletes, and none of that moves a button.
	const place = `document.querySelector(".loser button").getBoundingClientRect().top + scrollY`
	before := b.value(place)
	base.expect(204, "", "PUT "+key, strings.Repeat("a long value\n", 40))
	b.shows("#current", `a long value\u{a}`)
	base.expect(204, "", "DELETE "+key, "")
	b.shows("#current", "The key has no value.")
	base.expect(204, "", "PUT "+key, "12 ")
	b.shows("#current", `12\u{20}`)

	// A restore erases nothing, and a second press finds no other button in its place.
	b.press("Restore")
	b.shows(".loser", "Restored.")
	b.shows(".loser:last-child pre", `12\u{20}`)
	b.press("Restore")
	b.shows("#current", markup)
	if after := b.value(place); after != before {
		t.Errorf("the button has moved from %s to %s", before, after)
	}
	base.expect(200, markup, "GET "+key+"?raw", "")
	base.expect(200, `"value":"12 "`, "GET "+strings.Replace(key, "keys", "conflicts", 1), "")
	b.value(`(window.confirm = () => true, document.querySelector(".loser:last-child button:last-child").click(), "")`)
	b.shows(".loser:last-child", "Dismissed.")
	base.expect(200, `{"keys":[]}`, "GET /v1/conflicts", "")

	base.expect(204, "", "PUT /v1/keys/beds", "12")
	b.press("Keys")
	b.shows("#found", "<img")
	b.do(chromedp.SendKeys("#prefix", "be\n"))
	meshtest.Await(t, "one key", func() bool { return b.value(`document.querySelector("#found").textContent`) == "beds12" })
	if n := b.value(`document.querySelectorAll("img").length`); n != "0" {
		t.Error("a value became markup")
	}
	if foreign := b.value(`performance.getEntriesByType("resource").map((r) => r.name).filter((url) => !url.startsWith(location.origin))`); foreign != "" {
		t.Errorf("the page needs %s", foreign)
	}

	m.Fault(t, "{do: kill, node: "+meshtest.Cache+"}")
	b.shows(".verdict.bad", "No news from "+meshtest.Cache)
}

func TestAPhonesMapLabelsEveryLinkInUse(t *testing.T) {
	t.Parallel()
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	b := openTab(t)
	b.do(chromedp.Navigate("http://" + m.Nodes()[0].HTTP))
	// The sites of tidewater, two of them cut off. Its spare link comes first, and passes the label of fair-silo.
	missing := b.value(`import("./assets/map.js").then(({drawMap}) => {
		const pairs = "mill-fair base-camp camp-mill base-pier pier-dune dune-lock base-port port-fair fair-silo silo-weir".split(" ");
		const links = pairs.map((pair, i) => ({from_site: pair.slice(0, 4), to_site: pair.slice(5), in_use: i > 0, rtt_ms: 100 + i, loss: 0.01}));
		const sites = [...new Set(pairs.join("-").split("-")), "ford", "cove"].map((name) => ({name, nodes: 1, reachable: 1}));
		const map = document.body.appendChild(document.createElement("div"));
		map.style.width = "327px";
		drawMap(map, {site: "base", sites, links, nodes: []});
		const labels = [...map.querySelectorAll(".label")].map((label) => label.textContent).join();
		return pairs.filter((_, i) => i > 0 && !labels.includes(100 + i + " ms"));
	})`)
	if missing != "" {
		t.Errorf("no label for %s", missing)
	}
}

func TestABrowserWithThePassword(t *testing.T) {
	b := openTab(t)
	_, c := securedMesh(t, "a", "b")
	b.do(chromedp.Navigate(strings.Replace(c.base, "//", "//default:open%20sesame@", 1)))
	b.shows(".verdict.good", "All 2 nodes in 1 site")
	watch := `new Promise((done) => new EventSource(location.origin + "/v1/watch").addEventListener("value", (e) => done(JSON.parse(e.data).value)))`
	if got := b.value(watch); got != "12" {
		t.Errorf("an EventSource got %s", got)
	}

	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "<p>Another site") }))
	defer other.Close()
	b.do(chromedp.Navigate(other.URL))
	b.value(`fetch("` + c.base + `/v1/keys/beds", {method: "POST", mode: "no-cors", credentials: "include", body: '{"increment": 1}'}).catch(String)`)
	c.expect(200, `"value":"12"`, "GET /v1/keys/beds", "", "Authorization", "Bearer "+password)
}

func TestTheDrillsPagePlotsWaitsAgainstEvents(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	r := &report.Report{Scenario: "</script><b>", Identical: true, Events: []report.Event{{AtS: 2, Do: "split", Detail: "{do: split </script>}"}},
		Timeline: []report.Moment{{AtS: 1, WaitP99: new(10.0)}, {AtS: 2, WaitP99: new(900.0)}, {AtS: 3}}}
	page, err := os.Create(filepath.Join(t.TempDir(), "report.html"))
	meshtest.Must(t, err)
	defer page.Close()
	meshtest.Must(t, r.WriteHTML(page))
	b.do(chromedp.Navigate("file://" + page.Name()))
	b.shows("h1", "Drill </script><b>")
	b.shows("#waits .mark-label", "split")
	b.shows("#waits text", "1000 ms")
	peak := `Math.round(document.querySelector("#waits .other.line").getBBox().width + document.querySelector("#waits .other.line").getBBox().x)`
	if end, event := b.value(peak), b.value(`document.querySelector("#waits .mark").getAttribute("x1")`); end != event {
		t.Errorf("the peak is at %s, and its event at %s", end, event)
	}
}

// The page's requests go to a script, which gives what a large mesh would.
func TestTheDashboardsListsAreTrue(t *testing.T) {
	t.Parallel()
	m, err := meshtest.Calm()
	meshtest.Must(t, err)
	b := openTab(t)
	b.do(chromedp.Navigate(callerOf(t, m, meshtest.Keeper).base))
	b.shows(".verdict", "nodes")
	b.value(`(window.listed = [], window.realFetch = fetch, window.fetch = (url, init) => {
		const path = url.pathname.slice("/v1/".length), later = url.searchParams.get("cursor");
		if (init.method === "POST") return Promise.resolve(Response.json({code: "TRYAGAIN", message: "no host"}, {status: 503}));
		const body = {
			"conflicts": later ? {keys: listed.map((key) => ({key}))} : {keys: [], cursor: "later"},
			"keys/": {value: "line\n".repeat(99), version: "1"},
			"conflicts/": {conflicts: Array(4).fill({value: "line\n".repeat(99), version: "0", time: "2026-01-01", node: "n"})},
		}[path];
		return body ? Promise.resolve(Response.json(body)) : realFetch(url, init);
	}, "")`)
	b.press("Conflicts")
	b.shows("#list-note", "No conflicts.")

	b.value(`listed = ["ward 1", "ward  1", "ward 1 ", "ward\t1", "ward\u00a01", "ward\u200b 1", "ward\\u{9}1", "caf\u00e9", "cafe\u0301", "x".repeat(99) + 1, "x".repeat(99) + 2]`)
	b.shows("#found", "x2")
	looks := `[...document.querySelectorAll("#found .key")].filter((e) => e.scrollWidth <= e.clientWidth)
		.map((e) => e.innerText.normalize().replace(/\p{C}/gu, "").replace(/\s+/g, " ").trim())`
	if n := b.value("new Set(" + looks + ").size"); n != "11" {
		t.Errorf("11 keys have %s looks: %s", n, b.value(looks))
	}

	b.value(`document.querySelector("#found button").click()`)
	b.shows(".loser", "Restore")
	b.value(`[...document.querySelectorAll(".loser button:first-of-type")].slice(-1).forEach((last) => (last.scrollIntoView(), last.click()))`)
	b.shows("#detail .bad", "no host")
	if b.value(`(({top, bottom}) => top > -1 && bottom < innerHeight + 1)(document.querySelector("#detail .bad").getBoundingClientRect())`) != "true" {
		t.Error("the failure is off the screen")
	}
}

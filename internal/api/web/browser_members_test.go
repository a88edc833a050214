package web_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

func TestTheDashboardShowsWholeCollectionsInTheirOwnOrder(t *testing.T) {
	t.Parallel()
	b, m, p := openTab(t), calm(t), meshtest.Prefix(t)
	a := appAt(t, m, meshtest.Keeper, "")
	scores, items, fields := "ZADD "+p+"scores", "RPUSH "+p+"jobs", "HSET "+p+"fields"
	for i := range 250 {
		scores, items, fields = fmt.Sprintf("%s %d m%d", scores, 1000-i, i), fmt.Sprint(items, " job", i), fmt.Sprintf("%s f%03d v", fields, i)
	}
	a.expect(scores, "250", items, "250", fields, "250", "GEOADD "+p+"places 13.5 38.25 pier", "1", "ATOLL.STOCK "+p+"beds base 6 camp 4", "10")
	b.do(chromedp.Navigate(callerOf(t, m, meshtest.Keeper).base + "/#keys"))
	b.do(chromedp.SendKeys("#prefix", p+"\n"))

	b.press(p + "scores")
	b.shows("#current", "A sorted set of 250 members\nm249\t751\nm248")
	b.press("Next")
	b.shows("#current", "members\nm149\t851")
	b.press("Last")
	b.shows("#current", "m0\t1000")
	b.press("Back")
	b.shows("#current", "members\nm149\t851")

	b.press(p + "jobs")
	b.shows("#current", "A list of 250 items\n0\tjob0")
	b.press("Last")
	b.shows("#current", "249\tjob249")
	a.expect("RPUSH "+p+"jobs newest", "251")
	b.shows("#current", "250\tnewest")

	b.press(p + "fields")
	b.shows("#current", "A hash of 250 fields\nf000")
	b.press("Next")
	b.shows("#current", "fields\nf100")
	b.press(p + "places")
	b.shows("#current", "longitude 13.50000, latitude 38.25000")
	b.press(p + "beds")
	b.shows("#current", "A stock of 10\nbase\t6\ncamp\t4")

	b.do(chromedp.Reload())
	b.shows("#current", "A stock of 10")
	if got := b.value(`document.querySelector("#prefix").value`); got != p {
		t.Errorf("after a reload, the search is for %q", got)
	}
	loser := `import("./assets/text.js").then((text) => text.loserBox({type: "stream", member: "5-1", value: "4:what 5:f\u00e9 1"}).textContent)`
	if got, want := b.value(loser), "Put in the stream\n5-1\twhat\tf\u00e9 1\nTo bring back the whole stream, run: atoll conflicts restore-stream KEY"; got != want {
		t.Errorf("an entry that has lost shows as %q", got)
	}
}

func TestTheLastPageOfAStreamHasItsNewestEntry(t *testing.T) {
	m, key := calm(t), meshtest.Prefix(t)
	var id string
	for a, i := appAt(t, m, meshtest.Keeper, ""), 0; i < 6; i++ {
		a.ask("ATOLL.EXEC" + strings.Repeat(" 5 XADD "+key+" * f v", 20))
		id = a.ask("XADD " + key + " * f last")
	}
	callerOf(t, m, meshtest.Keeper).expect(200, id+`","fields":[{"member":"f","value":"last"}]}],"size":126}`, "GET /v1/keys/"+url.PathEscape(key)+"?detail&cursor=last", "")
}

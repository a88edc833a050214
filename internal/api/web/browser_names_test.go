package web_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

func TestAKeyIsFoundAsTheDashboardShowsIt(t *testing.T) {
	t.Parallel()
	b, c := openTab(t), callerOf(t, meshtest.Start(t), meshtest.Keeper)
	b.do(chromedp.Navigate(c.base + "/#keys"))
	for inURL, shown := range map[string]string{"tab%09key": `tab\u{9}key`, "back%5Cslash": `back\\slash`, "raw%FE": `\x72\x61\x77\xfe`} {
		c.expect(204, "", "PUT /v1/keys/"+inURL, "1")
		b.value(fmt.Sprintf(`(document.querySelector("#prefix").value = %q, document.querySelector("#search").requestSubmit(), "")`, shown))
		b.shows("#found", shown)
	}
}

func TestAnOpenedKeyOutlastsAReload(t *testing.T) {
	t.Parallel()
	b, c, key := openTab(t), callerOf(t, calm(t), meshtest.Keeper), meshtest.Prefix(t)+"beds"
	c.expect(204, "", "PUT /v1/keys/"+key, "twelve")
	b.do(chromedp.Navigate(c.base+"/#keys"), chromedp.SendKeys("#prefix", key+"\n"))
	b.shows("#found", key)
	b.press(key)
	b.shows("#detail", "twelve")
	b.do(chromedp.Reload())
	b.shows("#detail", "twelve")
}

func TestTheMapShowsNoTwoSitesAlike(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.do(chromedp.Navigate(callerOf(t, calm(t), meshtest.Keeper).base))
	different := b.value(`import("./assets/map.js").then(({drawMap}) => {
		const names = ["field-hospital-1", "field-hospital-2", "field-hospital-east-annexe", "field-hospital-west-annexe"];
		const map = document.body.appendChild(document.createElement("div"));
		drawMap(map, {site: names[0], sites: names.map((name) => ({name, nodes: 1, reachable: 1})), links: [], nodes: []});
		return new Set([...map.querySelectorAll(".name")].map((name) => name.textContent)).size;
	})`)
	if different != "4" {
		t.Errorf("four sites have %s different labels", different)
	}
}

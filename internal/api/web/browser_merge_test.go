package web_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

func TestTheDashboardTellsOfAMergeAndDeniesNoConflictThatItIsBringing(t *testing.T) {
	t.Parallel()
	b, m := openTab(t), meshtest.Start(t)
	base, camp := callerOf(t, m, meshtest.Cache), callerOf(t, m, "camp-1")
	b.do(chromedp.Navigate(base.base + "/#conflicts"))
	b.shows("#list-note", "No conflicts.")
	story := openTab(t)
	story.do(chromedp.Navigate(base.base))

	m.Split(t)
	camp.await(204, "", "PUT /v1/keys/beds", "12")
	for i := range 40 {
		photo := make([]byte, 30_000)
		rand.Read(photo)
		camp.await(204, "", fmt.Sprint("PUT /v1/keys/photo", i), string(photo))
	}
	base.await(204, "", "PUT /v1/keys/beds", "9")
	time.Sleep(5 * time.Second) // so that the writes come as one parcel
	m.Fault(t, "{do: link, name: radio, mbit: 1}")
	m.Fault(t, "{do: heal}")

	b.shows("#merge-note", "A merge is under way")
	b.shows("#list-note", "None so far.")
	story.shows("#story", "Still catching up: base-")
	var percents []int
	meshtest.Await(t, "the conflict", func() bool {
		if percent, err := strconv.Atoi(story.value(`document.querySelector("#story progress")?.value`)); err == nil {
			percents = append(percents, percent)
		}
		if text := story.value(`document.querySelector("#story").innerText`); strings.Contains(text, "No conflicts wait") {
			t.Fatalf("in a merge the page says:\n%s", text)
		}
		page := b.value(`document.querySelector("main").innerText`)
		if strings.Contains(page, "No conflicts.") || strings.Contains(page, "No warnings.") && !strings.Contains(page, "beds") {
			t.Fatalf("in a merge the page says:\n%s", page)
		}
		return strings.Contains(page, "beds")
	})
	if percents = slices.Compact(percents); !slices.IsSorted(percents) || len(percents) < 3 {
		t.Errorf("the progress went %v", percents)
	}
	story.shows("#story", "The last merge ended at ")

	// So does a page that is opened only now, on the other side.
	story.do(chromedp.Navigate(camp.base))
	story.shows("#story", "The last merge ended at ")
	story.shows("#story a", "Conflicts wait on 1 key")
	story.press("Conflicts wait")
	story.press("beds")
	story.shows(".loser", "Lost")
	story.value(`(window.confirm = () => true, document.querySelector(".loser button:last-child").click(), "")`)
	story.shows(".loser", "Dismissed.")
	story.press("Mesh")
	story.shows("#story", "No conflicts wait.")
}

func TestTheDashboardShowsNoTwoValuesAlike(t *testing.T) {
	t.Parallel()
	b, c, prefix := openTab(t), callerOf(t, calm(t), meshtest.Keeper), meshtest.Prefix(t)
	values := []string{"12", "12 ", " 12", "1 2", "1  2", "12\n", "12\r\n", "12\x00", "12\xff", "12\u200b", `12\u{20}`, ""}
	for i, value := range values {
		c.expect(204, "", fmt.Sprint("PUT /v1/keys/", prefix, i), value)
	}
	b.do(chromedp.Navigate(c.base+"/#keys"), chromedp.SendKeys("#prefix", prefix+"\n"))
	meshtest.Await(t, "the keys", func() bool {
		return b.value(`[...document.querySelectorAll("#found .key")].map((e) => e.textContent.startsWith("`+prefix+`"))`) == strings.Repeat(",true", len(values))[1:]
	})
	looks := map[string]bool{}
	for i := range values {
		b.value(fmt.Sprintf(`(document.querySelectorAll("#found button")[%d].click(), "")`, i))
		b.shows("#detail .legend", "Version")
		looks[b.value(`document.querySelector("#detail .legend").previousSibling.innerText.replace(/\p{C}/gu, "").replace(/\s+/g, " ").trim()`)] = true
	}
	if len(looks) != len(values) || looks[""] {
		t.Errorf("%d values look like %v", len(values), looks)
	}
}

func TestAPhoneShowsAConflictAndKeepsItsButtonStill(t *testing.T) {
	t.Parallel()
	b, m := openTab(t), meshtest.Start(t)
	base, camp := callerOf(t, m, meshtest.Cache), callerOf(t, m, "camp-1")
	m.Split(t)
	camp.await(204, "", "PUT /v1/keys/beds", "12")
	base.await(204, "", "PUT /v1/keys/beds", "9")
	m.Fault(t, "{do: heal}")
	b.do(chromedp.Navigate(base.base + "/#conflicts"))
	b.shows("#found", "beds")
	b.press("beds")
	b.shows(".loser", "Lost")

	const restore, note = `document.querySelector(".loser button")`, `document.querySelector(".actions p")`
	if b.value(restore+".getBoundingClientRect().bottom <= innerHeight") != "true" {
		t.Error("the opened key's first conflict is below the screen")
	}
	before := b.value(fmt.Sprintf(`(%[1]s.scrollIntoView({block: "end"}), %[1]s.click(), %[1]s.getBoundingClientRect().top)`, restore))
	b.shows(".loser", "Restored.")
	if after := b.value(restore + ".getBoundingClientRect().top"); after != before {
		t.Errorf("a press at the screen's edge moved the button from %s to %s", before, after)
	}
	if b.value(fmt.Sprintf("%[1]s.scrollHeight <= %[1]s.clientHeight + 1", note)) != "true" {
		t.Error("the note on the restore is cut short")
	}
}

package web_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"atoll/test/drill/meshtest"
)

func TestAKeyExpires(t *testing.T) {
	onEachRole(t, func(t *testing.T, c caller, prefix string) {
		key := " /v1/keys/" + prefix + "position"
		timed := func(want bool) string {
			t.Helper()
			read := c.expect(200, "", "GET"+key, "")
			if strings.Contains(read.body, `"expires_at":"20`) != want {
				t.Fatalf("got %s", read.body)
			}
			return read.Header.Get("ETag")
		}
		for _, bad := range []string{"", "0", "-1", "soon", "NaN", "1e99", "none"} {
			c.expect(400, "ttl must be", "PUT"+key+"?ttl="+bad, "pier")
		}
		c.expect(404, "NOT_FOUND", "PATCH"+key+"?ttl=60", "")
		c.expect(204, "", "PUT"+key+"?ttl=3600", "pier", "If-None-Match", "*")
		c.expect(204, "", "PUT"+key+"?ttl=keep", "school", "If-Match", timed(true))
		timed(true)
		c.expect(400, "give ?ttl", "PATCH"+key, "")
		c.expect(204, "", "PATCH"+key+"?ttl=none", "")
		c.expect(204, "", "PATCH"+key+"?ttl=none", "")
		timed(false)
		c.expect(204, "", "PATCH"+key+"?ttl=0.05", "")
		c.await(404, "NOT_FOUND", "GET"+key, "")
	})
}

func TestPatchChangesTheDeadlineOfEveryType(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		c, a, prefix := callerOf(t, m, node), appAt(t, m, node, ""), meshtest.Prefix(t)
		for _, write := range []string{"SET K v", "HSET K f v", "SADD K m", "ZADD K 1 m", "XADD K * f v"} {
			key := prefix + write[:3]
			patch := "PATCH /v1/keys/" + key + "?ttl="
			c.expect(404, "NOT_FOUND", patch+"none", "")
			a.ask(strings.Replace(write, "K", key, 1))
			c.expect(204, "", patch+"3600", "")
			a.expect("EXPIRE "+key+" 3601 LT", "0")
			for range 2 {
				c.expect(204, "", patch+"none", "", "Idempotency-Key", key)
				a.expect("TTL "+key, "-1")
			}
		}
		a.expect("ATOLL.STOCK "+prefix+" camp 1", "1")
		c.expect(400, "stock", "PATCH /v1/keys/"+prefix+"?ttl=9", "")
	}
}

func TestTheRightToGetExIsEnoughToPatchAString(t *testing.T) {
	m := meshtest.Start(t)
	appAt(t, m, meshtest.Keeper, "").expect("SET k v", "OK", "ACL SETUSER ward on >ward123 ~k +getex", "OK")
	callerOf(t, m, meshtest.Keeper).expect(204, "", "PATCH /v1/keys/k?ttl=60", "", basic("ward")...)
}

func TestAUserWithNoTransactionsCanTakeAHashsDeadlineAway(t *testing.T) {
	m := meshtest.Start(t)
	admin, c := appAt(t, m, meshtest.Keeper, ""), callerOf(t, m, meshtest.Keeper)
	admin.expect("HSET k f v", "1", "EXPIRE k 900", "1", "ACL SETUSER ward on >ward123 ~* +@read +@write", "OK")
	for range 2 {
		c.expect(204, "", "PATCH /v1/keys/k?ttl=none", "", basic("ward")...)
	}
	c.expect(404, "", "PATCH /v1/keys/missing?ttl=none", "", basic("ward")...)
	admin.expect("TTL k", "-1")
}

func TestTheDashboardShowsADeadline(t *testing.T) {
	t.Parallel()
	b, c, prefix := openTab(t), callerOf(t, calm(t), meshtest.Cache), meshtest.Prefix(t)
	c.expect(204, "", "PUT /v1/keys/"+prefix+"?ttl=3600", "pier")
	b.do(chromedp.Navigate(c.base+"/#keys"), chromedp.SendKeys("#prefix", prefix+"\n"))
	meshtest.Await(t, "the key", func() bool {
		return b.value(`[...document.querySelectorAll("#found .key")].map((e) => e.textContent)`) == prefix
	})
	b.value(`(document.querySelector("#found button").click(), "")`)
	b.shows("#detail .legend", "Expires ")
	c.expect(204, "", "PATCH /v1/keys/"+prefix+"?ttl=0.05", "")
	b.shows("#current", "The key has no value.")
}

package web_test

import (
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/status"
	"atoll/test/drill/meshtest"
)

func warns(code string) func(status.Status) bool {
	return func(s status.Status) bool {
		return slices.ContainsFunc(s.Warnings, func(w status.Warning) bool { return w.Code == code })
	}
}

func lastChange(from, to, why string) func(status.Status) bool {
	return func(s status.Status) bool {
		c := s.HostChanges[len(s.HostChanges)-1]
		return c.From == from && c.To == to && c.Why == why
	}
}

func TestThroughASplitAndAMerge(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	base, camp := callerOf(t, m, meshtest.Cache), callerOf(t, m, "camp-1")
	// A cache has no link to another site, so these figures come from a survey.
	s := base.awaitStatus("the link's figures", func(s status.Status) bool { return len(s.Links) == 1 && s.Links[0].Loss != nil })
	if l := s.Links[0]; !l.InUse || l.Path == "" || l.RTTMS < 5 || s.Host != "base-0" || s.Members != 7 || s.Store != nil {
		t.Errorf("%+v", s)
	}
	stream := camp.watch("beds")
	stream.expect("synced")

	cut := time.Now()
	m.Split(t)
	s = base.awaitStatus("camp to be cut off", warns("sites_unreachable"))
	if site := s.Sites[1]; site.Name != "camp" || site.Reachable != 0 || site.UnreachableSince.Before(cut.Truncate(time.Millisecond)) || site.UnreachableSince.After(s.Time) {
		t.Errorf("cut at %v: %+v", cut, site)
	}
	if n := base.metric(`atoll_site_unreachable_nodes{peer_site="camp"}`); n != 2 {
		t.Errorf("%v nodes of camp are unreachable", n)
	}
	camp.awaitStatus("camp's own host", lastChange("base-0", "camp-0", "the old host is unreachable"))
	camp.await(204, "", "PUT /v1/keys/beds", "from camp")
	time.Sleep(100 * time.Millisecond) // the later write wins
	written := base.await(204, "", "PUT /v1/keys/beds", "from base")
	refusal := camp.expect(503, "STALE", "GET /v1/keys/beds", "", written.session()...)
	camp.expect(503, "TRYAGAIN", "PUT /v1/keys/beds", "refused", written.session()...)
	camp.expect(200, "from camp", "GET /v1/keys/beds", "") // the other side's token held up no one else
	if refusal.Header.Get("Retry-After") == "" || camp.metric(`atoll_commands_total{kind="read",outcome="refused"}`) < 1 {
		t.Errorf("%v", refusal.Header)
	}

	m.Fault(t, "{do: heal}")
	camp.await(200, "from base", "GET /v1/keys/beds", "", written.session()...)
	for event := ""; !strings.Contains(event, "from base"); {
		if event = stream.next(); event == "" { // it was interrupted, and said so
			stream = camp.watch("beds", "Last-Event-ID", stream.lastID)
		}
	}
	camp.awaitStatus("one host again", lastChange("camp-0", "base-0", "islands merged"))
	logs, _ := filepath.Glob(filepath.Join(m.Dir, "camp-1", "*.log"))
	if log, _ := os.ReadFile(logs[0]); !strings.Contains(string(log), `msg="host changed" from=camp-0 to=base-0 why="islands merged"`) {
		t.Errorf("the log does not explain the change:\n%s", log)
	}

	base.await(200, `{"keys":[{"key":"beds"}]}`, "GET /v1/conflicts", "")
	loser := func(value string) string {
		type list struct {
			Conflicts []struct{ Value, Version string }
		}
		return "?version=" + url.QueryEscape(decode[list](t, base.expect(200, value, "GET /v1/conflicts/beds", "").body).Conflicts[0].Version)
	}
	restored := base.await(204, "", "POST /v1/conflicts/beds"+loser(`"value":"from camp"`), "")
	camp.await(200, "from camp", "GET /v1/keys/beds", "", restored.session()...)
	replaced := "POST /v1/conflicts/beds" + loser(`"value":"from base"`)
	base.expect(412, "CONDITION_FAILED", replaced, "", "If-Match", `"outdated"`)
	base.expect(400, "one condition", replaced, "", "If-Match", "*")
	base.expect(404, "no conflict", "POST /v1/conflicts/beds?version=none", "", "If-Match", `"outdated"`)
	for strings.Contains(base.expect(200, "", "GET /v1/conflicts/beds", "").body, "version") {
		version := loser("")
		base.expect(204, "", "DELETE /v1/conflicts/beds"+version, "")
		base.expect(404, "no conflict", "DELETE /v1/conflicts/beds"+version, "")
	}
	base.expect(200, `{"keys":[]}`, "GET /v1/conflicts", "")
}

func TestANodeThatIsCutOffSaysSo(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t)
	c := callerOf(t, m, "camp-1")
	c.expect(204, "", "PUT /v1/keys/beds", "12")
	stream := c.watch("beds")
	stream.expect("value", "synced")
	m.Fault(t, "{do: split, sides: [[camp-1], [rest]]}")
	// The node learns of the cut only when its links time out.
	doubt := c.do("POST /v1/keys/beds", `{"increment": 1}`)
	problem := decode[struct{ Code, ID string }](t, doubt.body)
	if got := fmt.Sprintf("%d %s %v", doubt.StatusCode, problem.Code, problem.ID != ""); got != "504 UNCERTAIN true" && got != "503 TRYAGAIN false" {
		t.Fatalf("a write that could not be saved got %s", doubt.body)
	}
	if s := c.awaitStatus("the node to be alone", warns("alone")); s.Warnings[0].Code != "alone" || warns("sites_unreachable")(s) || warns("nodes_unreachable")(s) {
		t.Errorf("%+v", s.Warnings)
	}
	c.await(503, "alone", "GET /readyz", "")
	c.expect(200, "ok", "GET /healthz", "")
	c.expect(503, "TRYAGAIN", "PUT /v1/keys/beds", "0")
	c.expect(503, "STALE", "GET /v1/keys/beds", "")
	c.expect(503, "STALE", "GET /v1/keys", "")
	c.expect(200, `"value":"12","age_ms":`, "GET /v1/keys/beds?peek", "")
	if stream.expect(`interrupted {"code":"STALE"`); stream.next() != "" {
		t.Error("the stream goes on")
	}
	c.watch("beds").expect(`interrupted {"code":"STALE"`)

	m.Fault(t, "{do: heal}")
	want := `"value":"12"`
	if problem.ID != "" && strings.Contains(c.await(200, "SAVED", "POST /v1/outcomes/"+url.PathEscape(problem.ID), "").body, `"SAVED"`) {
		want = `"value":"13"`
	}
	c.await(200, want, "GET /v1/keys/beds", "")
}

func TestMergeProgressShowsOnTheFarSide(t *testing.T) {
	if testing.Short() {
		t.Skip("a backlog takes seconds to cross a slow link")
	}
	t.Parallel()
	m := meshtest.Start(t)
	m.Split(t)
	app, err := client.New(client.Options{Addrs: m.Addrs("base-0")})
	meshtest.Must(t, err)
	defer app.Close()
	values := map[string]string{}
	for range 30000 {
		values[rand.Text()] = rand.Text() + rand.Text()
	}
	meshtest.Must(t, app.SetMany(t.Context(), values))
	time.Sleep(5 * time.Second) // younger writes would go as batches
	m.Fault(t, "{do: link, name: radio, mbit: 4}")
	m.Fault(t, "{do: heal}")
	cache := callerOf(t, m, meshtest.Cache)
	s := cache.awaitStatus("part of camp's backlog", func(s status.Status) bool {
		return slices.ContainsFunc(s.Merges, func(m status.Merge) bool {
			return m.Site == "camp" && m.Records >= 30000 && 0 < m.ChunksDone && m.ChunksDone < m.Chunks
		})
	})
	if !warns("merging")(s) {
		t.Errorf("%+v", s.Warnings)
	}
	cache.awaitStatus("the merge's end", func(s status.Status) bool { return len(s.Merges) == 0 })
	callerOf(t, m, "camp-0").await(200, `"keys":30000`, "GET /v1/status", "")
}

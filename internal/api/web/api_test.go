package web_test

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"atoll/client"
	"atoll/internal/api/web"
	"atoll/internal/data/record"
	"atoll/test/drill/meshtest"
)

func TestAKeysLife(t *testing.T) {
	onEachRole(t, func(t *testing.T, c caller, prefix string) {
		key := " /v1/keys/" + prefix + "beds"
		c.expect(404, "NOT_FOUND", "GET"+key, "")
		c.expect(412, "CONDITION_FAILED", "PUT"+key, "1", "If-Match", "*")
		c.expect(204, "", "PUT"+key, "12", "If-None-Match", "*")
		c.expect(412, "", "PUT"+key, "13", "If-None-Match", "*")
		first := c.expect(200, `"value":"12"`, "GET"+key, "").Header.Get("ETag")
		c.expect(304, "", "GET"+key, "", "If-None-Match", `"other", W/`+first)
		c.expect(204, "", "PUT"+key, "11", "If-Match", first)
		c.expect(412, "", "PUT"+key, "10", "If-Match", first)
		c.expect(412, "", "DELETE"+key, "", "If-Match", first)
		c.expect(412, "", "GET"+key, "", "If-Match", first)
		c.expect(200, `{"total":9}`, "POST"+key, `{"increment": -2}`)
		c.expect(200, `"value":"9","age_ms":`, "GET"+key+"?peek", "")
		last := c.expect(200, `"value":"9"`, "GET"+key, "", "If-None-Match", first).Header.Get("ETag")
		c.expect(204, "", "DELETE"+key, "", "If-Match", last)
		c.expect(404, "", "DELETE"+key, "")
		c.expect(204, "", "PUT"+key, "")
		c.expect(200, `"value":""`, "GET"+key, "")
		c.expect(204, "", "DELETE"+key, "")
	})
}

func TestIfMatchLosesNoUpdate(t *testing.T) {
	m, key := calm(t), " /v1/keys/"+meshtest.Prefix(t)
	callerOf(t, m, meshtest.Cache).expect(204, "", "PUT"+key, "")
	var racers sync.WaitGroup
	for _, id := range []string{meshtest.Keeper, meshtest.Cache, "camp-1"} {
		racers.Go(func() {
			for c, won := callerOf(t, m, id), 0; won < 10; {
				if read := c.do("GET"+key+"?raw", ""); read.StatusCode == 200 &&
					c.do("PUT"+key, read.body+"x", "If-Match", read.Header.Get("ETag")).StatusCode == 204 {
					won++
				}
			}
		})
	}
	racers.Wait()
	callerOf(t, m, meshtest.Cache).await(200, `"value":"`+strings.Repeat("x", 30)+`"`, "GET"+key, "")
}

func TestAnyBytesMakeAKeyAndAValue(t *testing.T) {
	m := calm(t)
	c := callerOf(t, m, meshtest.Cache)
	resp, err := client.New(client.Options{Addrs: m.Addrs(meshtest.Cache)})
	meshtest.Must(t, err)
	defer resp.Close()
	value := "\x00\xff<script>"
	for path, key := range map[string]string{
		"a/b": "a/b", "a%2Fc": "a/c", "a//b": "a//b", "a/../b": "a/../b", "a/": "a/", "/": "/", "%2E%2E": "..", "a+b%20%3F%25": "a+b ?%",
		"%FF%00": "\xff\x00", "?key=": "", "?key=.": ".", strings.Repeat("%FE", record.MaxKeyBytes): strings.Repeat("\xfe", record.MaxKeyBytes),
	} {
		c.expect(204, "", "PUT /v1/keys/"+path, value+path)
		if got, err := resp.Get(t.Context(), key); got != value+path {
			t.Errorf("PUT %s: the key %q has %q, %v", path, key, got, err)
		}
		type entry struct {
			Key         string
			KeyBase64   []byte `json:"key_base64"`
			ValueBase64 []byte `json:"value_base64"`
		}
		if e := decode[entry](t, c.expect(200, "", "GET /v1/keys/"+path, "").body); e.Key+string(e.KeyBase64) != key || string(e.ValueBase64) != value+path {
			t.Errorf("GET %s: %+v", path, e)
		}
	}
	raw := c.expect(200, value, "GET /v1/keys/a/b?raw", "")
	if raw.Header.Get("Content-Type") != "application/octet-stream" || raw.Header.Get("X-Content-Type-Options") != "nosniff" {
		t.Errorf("a browser could run a value: %v", raw.Header)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	c, key := callerOf(t, calm(t), meshtest.Keeper), " /v1/keys/"+meshtest.Prefix(t)
	largest := strings.Repeat("v", record.MaxValueBytes)
	c.expect(204, "", "PUT"+key, largest)
	c.expect(413, "the limit is 65536", "PUT"+key, largest+"v")
	for _, bad := range [][]string{
		{"unknown parameter", "PUT" + key + "?expires=5", "x"},
		{"malformed", "PUT" + key + "?key=%zz", "x"},
		{"give one key", "PUT" + key + "?key=b", "x"},
		{"give one key", "DELETE /v1/keys/", ""},
		{"key too large", "PUT" + key + strings.Repeat("k", record.MaxKeyBytes), "x"},
		{"one condition", "PUT" + key, "x", "If-Match", `"a", "b"`},
		{"one condition", "PUT" + key, "x", "If-Match", ""},
		{"one condition", "PUT" + key, "x", "If-None-Match", `"a"`},
		{"one condition", "PUT" + key, "x", "If-Match", "*", "If-None-Match", "*"},
		{"Content-Encoding", "PUT" + key, "x", "Content-Encoding", "gzip"},
		{"session token", "PUT" + key, "x", "Atoll-Session", "a1.nonsense"},
		{"ERR", "PUT" + key, "x", "Idempotency-Key", ""},
		{"no If-None-Match", "DELETE" + key, "", "If-None-Match", "*"},
		{"increment", "POST" + key, `{"increment": 1.5}`},
		{"increment", "POST" + key, `{"increment": 1, "ttl": 2}`},
		{"increment", "POST" + key, `{"increment": 1}{"increment": 1}`},
		{"only PUT and DELETE", "POST" + key, `{"increment": 1}`, "If-Match", "*"},
		{"not an integer", "POST" + key, `{"increment": 1}`},
		{"true or false", "GET" + key + "?raw=please", ""},
		{"from 1 to 1000", "GET /v1/keys?limit=0", ""},
		{"from 1 to 100", "GET /v1/keys?limit=101&values", ""},
		{"invalid cursor", "GET /v1/keys?cursor=x", ""},
		{"more than once", "GET /v1/keys?prefix=a&prefix=b", ""},
		{"version", "POST /v1/conflicts/a", ""},
		{"session token", "GET /v1/watch", "", "Last-Event-ID", "nonsense"},
		{"too large", "GET /v1/watch?prefix=" + strings.Repeat("k", 2*record.MaxKeyBytes), ""},
	} {
		c.expect(400, bad[0], bad[1], bad[2], bad[3:]...)
	}
	c.expect(200, largest, "GET"+key+"?raw", "")
}

func TestNoOtherSitesPageGetsIn(t *testing.T) {
	c, key := callerOf(t, calm(t), meshtest.Keeper), " /v1/keys/"+meshtest.Prefix(t)
	for _, from := range [][]string{
		{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"}, {"Origin", "http://other.example"}, {"Origin", "null"},
		{"Host", "rebound.example", "Origin", "http://rebound.example", "Sec-Fetch-Site", "same-origin"},
	} {
		c.expect(403, "FORBIDDEN", "POST"+key, `{"increment": 1}`, from...)
		c.expect(403, "FORBIDDEN", "PUT"+key, "1", from...)
	}
	c.expect(403, "localhost", "GET"+key, "", "Host", "127.0.0.1.rebound.example")
	c.expect(200, "ready", "GET /readyz", "", "Host", "node.example")
	c.expect(404, "", "GET"+key, "", "Host", "[::1]:7380")
	c.expect(204, "", "PUT"+key, "1", "Host", "localhost:7380", "Origin", "http://localhost:7380")
}

func TestAnIdempotencyKeyAppliesOnceFromAnyNode(t *testing.T) {
	m, id := calm(t), meshtest.Prefix(t)
	keeper, cache, key := callerOf(t, m, meshtest.Keeper), callerOf(t, m, meshtest.Cache), " /v1/keys/"+id
	for _, c := range []caller{cache, cache, keeper} {
		c.expect(200, `{"total":5}`, "POST"+key, `{"increment": 5}`, "Idempotency-Key", id)
		c.expect(204, "", "PUT"+key+"new", "1", "Idempotency-Key", id+"put", "If-None-Match", "*")
	}
	keeper.expect(200, `"value":"5"`, "GET"+key, "")
	keeper.expect(200, `{"outcome":"SAVED"}`, "POST /v1/outcomes/"+url.PathEscape(id), "")
	unused := "POST /v1/outcomes/" + url.PathEscape(id+"unused")
	keeper.expect(200, "UNKNOWN", unused, "")
	keeper.expect(400, "since takes", unused+"?since=soon", "")
	keeper.await(200, "NOT_SAVED", unused+"?since=3", "")
}

func TestAListingMovesBetweenNodes(t *testing.T) {
	m, prefix := calm(t), meshtest.Prefix(t)+"[*"
	nodes := []caller{callerOf(t, m, meshtest.Cache), callerOf(t, m, meshtest.Keeper)}
	var want, got []string
	var last answer
	for i := range 25 {
		want = append(want, fmt.Sprintf("%s%02d=%d", prefix, i, i))
		last = nodes[0].expect(204, "", fmt.Sprintf("PUT /v1/keys/%s%02d", url.PathEscape(prefix), i), fmt.Sprint(i))
	}
	nodes[0].expect(204, "", "PUT /v1/keys/"+url.PathEscape(strings.TrimSuffix(prefix, "*")), "outside")
	type page struct {
		Keys   []struct{ Key, Value string }
		Cursor string
	}
	for p, turn := (page{}), 0; turn == 0 || p.Cursor != ""; turn++ {
		query := url.Values{"prefix": {prefix}, "cursor": {p.Cursor}, "limit": {"10"}, "values": {"true"}}
		if p = decode[page](t, nodes[turn%2].expect(200, "", "GET /v1/keys?"+query.Encode(), "", last.session()...).body); len(p.Keys) > 10 {
			t.Fatalf("a page of %d keys", len(p.Keys))
		}
		for _, e := range p.Keys {
			got = append(got, e.Key+"="+e.Value)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("listed %q", got)
	}
	nodes[1].expect(200, `{"keys":[]}`, "GET /v1/keys?prefix=nothing-starts-so", "")
}

func TestAWatchGivesValuesThenChanges(t *testing.T) {
	onEachRole(t, func(t *testing.T, c caller, prefix string) {
		event := `value {"key":"` + prefix
		c.expect(204, "", "PUT /v1/keys/"+prefix+"a", "line\n\nevent: forged")
		stream := c.watch(prefix)
		stream.expect(event+`a","value":"line\n\nevent: forged","version":"`, "synced")
		c.expect(204, "", "PUT /v1/keys/elsewhere", "1")
		c.expect(204, "", "PUT /v1/keys/"+prefix+"b", "2")
		stream.expect(event + `b","value":"2"`)
		c.expect(204, "", "DELETE /v1/keys/"+prefix+"a", "")
		stream.expect(event + `a","version":"`)

		// A node that is still catching up may give the last changes beside its values, but nothing older.
		far, b := callerOf(t, calm(t), "camp-1"), event+`b","value":"2"`
		moved := far.watch(prefix, "Last-Event-ID", stream.lastID)
		moved.expect(b)
		for next := moved.next(); !strings.HasPrefix(next, "synced"); next = moved.next() {
			if !strings.HasPrefix(next, b) && !strings.HasPrefix(next, event+`a","version":"`) {
				t.Fatalf("got the event %q", next)
			}
		}
		far.watch(prefix, "Last-Event-ID", stream.lastID).expect(b, "synced")
	})
}

func TestWatchesPastTheLimitAreRefusedAndHoldUpNothing(t *testing.T) {
	c := callerOf(t, calm(t), "base-3")
	t.Run("full", func(t *testing.T) {
		c := callerOf(t, calm(t), "base-3")
		for range web.MaxWatches {
			c.watch("none").expect("synced")
		}
		if refused := c.watch("none"); !strings.Contains(refused.next(), "too many watches") || refused.next() != "" {
			t.Error("a watch past the limit is not interrupted")
		}
		c.expect(204, "", "PUT /v1/keys/"+meshtest.Prefix(t), "1")
	})
	meshtest.Await(t, "room for a watch", func() bool { return strings.HasPrefix(c.watch("none").next(), "synced") })
}

func TestMetricsCountCommands(t *testing.T) {
	c := callerOf(t, calm(t), "camp-0") // no other test writes here
	before := c.metric(`atoll_commands_total{kind="write",outcome="answered"}`)
	for range 3 {
		c.expect(204, "", "PUT /v1/keys/"+meshtest.Prefix(t), "1")
	}
	if n := c.metric(`atoll_commands_total{kind="write",outcome="answered"}`) - before; n != 3 {
		t.Errorf("counted %v of 3 writes", n)
	}
	if quick := c.metric(`atoll_command_wait_seconds_bucket{kind="write",le="0.0001"}`); quick != 0 {
		t.Errorf("%v writes waited for nothing", quick)
	}
	if faults, err := promlint.New(strings.NewReader(c.expect(200, "atoll_members 7", "GET /metrics", "").body + "\n")).Lint(); err != nil || len(faults) > 0 {
		t.Error(faults, err)
	}
	c.await(200, `"wait_p99_ms":`, "GET /v1/traffic", "")
	c.expect(200, "openapi: 3", "GET /v1/openapi.yaml", "")
}

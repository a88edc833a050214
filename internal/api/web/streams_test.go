package web_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/redis/go-redis/v9"

	"atoll/test/drill/meshtest"
)

var entryID = regexp.MustCompile(`\d{13}-\d{19}`)

func TestStreamsOverHTTP(t *testing.T) {
	m := calm(t)
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		c, a, name := callerOf(t, m, node), appAt(t, m, node, ""), meshtest.Prefix(t)
		key := " /v1/keys/" + name
		for _, start := range []string{"0", "$", "%2B"} {
			c.expect(200, `"type":"stream","cursor":"0"}`, "GET"+key+"?after="+start, "")
		}
		c.expect(200, `{"id":"`, "POST"+key, `{"append": {"what": "fire"}}`)
		id := entryID.FindString(a.ask("XRANGE " + name + " - +"))
		fire := `{"type":"stream","member":"` + id + `","fields":[{"member":"what","value":"fire"}]}`
		c.expect(200, `"members":[`+fire+`]}`, "GET"+key, "")
		c.expect(200, fire+`],"cursor":"`+id, "GET"+key+"?after=0", "")
		c.expect(200, `"type":"stream","cursor":"`+id, "GET"+key+"?after="+id, "")
		c.expect(200, `"type":"stream","cursor":"`+id, "GET"+key+"?after=$", "")
		c.expect(200, fire, "GET"+key+"?type=stream&member="+id, "")
		c.expect(200, `"type":"stream"`, "GET /v1/keys?values&prefix="+name, "")
		c.expect(400, "never changes", "PUT"+key+"?type=stream&member="+id, "x")
		c.expect(400, "Invalid stream ID", "GET"+key+"?after=x", "")
		c.expect(400, "append", "POST"+key, `{"append": {}}`)
		c.expect(204, "", "DELETE"+key+"?type=stream&member="+id, "")
		c.expect(404, "no such member", "GET"+key+"?type=stream&member="+id, "")
		for range 101 {
			a.ask("XADD " + name + " * large " + strings.Repeat("x", 30_000))
		}
		c.expect(200, `"cursor":"1`, "GET"+key, "")
	}
}

func TestAStockClientFollowsALogThroughASplit(t *testing.T) {
	m := meshtest.Start(t)
	base, camp := appAt(t, m, meshtest.Cache, ""), appAt(t, m, "camp-1", "")
	add := func(a app, what string) {
		meshtest.Await(t, "an entry", func() bool { return entryID.MatchString(a.ask("ATOLL.ONCE " + what + " XADD log * what " + what)) })
	}
	var readers []chan string
	for _, node := range []string{meshtest.Keeper, meshtest.Cache, "camp-1"} {
		r, got := redis.NewClient(&redis.Options{Addr: m.Addr(node)}), make(chan string, 100)
		defer r.Close()
		readers = append(readers, got)
		go func() {
			for last := "0"; ; {
				streams, err := r.XRead(t.Context(), &redis.XReadArgs{Streams: []string{"log", last}, Count: 1}).Result()
				if err == nil {
					last = streams[0].Messages[0].ID
					got <- fmt.Sprint(streams[0].Messages[0].Values["what"])
				} else if !strings.HasPrefix(err.Error(), "STALE") {
					return
				}
			}
		}()
	}
	expect := func(wants ...string) {
		t.Helper()
		for i, reader := range readers {
			for _, want := range strings.Fields(wants[i]) {
				if meshtest.Await(t, want, func() bool { return len(reader) > 0 }); <-reader != want {
					t.Fatalf("reader %d got something else before %s", i, want)
				}
			}
		}
	}
	add(base, "start")
	base.expect("XGROUP CREATE log g $", "OK")
	expect("start", "start", "start")
	m.Split(t)
	add(base, "b1")
	add(camp, "c1")
	add(base, "b2")
	expect("b1 b2", "b1 b2", "c1")
	base.ask("XREADGROUP GROUP g ana STREAMS log >")
	m.Fault(t, "{do: heal}")
	expect("c1", "c1", "b1 b2")
	add(camp, "end")
	expect("end", "end", "end")
	ids := entryID.FindAllString(base.ask("XRANGE log - +"), -1)
	if got := entryID.FindAllString(base.ask("XREADGROUP GROUP g ana STREAMS log >"), -1); len(ids) != 5 || !slices.Equal(got, []string{ids[2], ids[4]}) {
		t.Errorf("of %v, the group got %v", ids, got)
	}
	base.expect("ATOLL.CONFLICTS log", "[]")
}

func TestBlockedConsumersWriteNothingUntilAMergeBringsAnEntry(t *testing.T) {
	m := meshtest.Start(t)
	base, camp, got := appAt(t, m, meshtest.Keeper, ""), appAt(t, m, "camp-1", ""), make(chan string, 10)
	base.expect("XGROUP CREATE log g $ MKSTREAM", "OK")
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		r := redis.NewClient(&redis.Options{Addr: m.Addr(node)})
		defer r.Close()
		go func() {
			for t.Context().Err() == nil {
				if streams, err := r.XReadGroup(t.Context(), &redis.XReadGroupArgs{Group: "g", Consumer: node, Streams: []string{"log", ">"}}).Result(); err == nil {
					got <- streams[0].Messages[0].ID
				}
			}
		}()
	}
	meshtest.Await(t, "the consumers to rest", func() bool {
		before := base.ask("ATOLL.GET log")
		time.Sleep(300 * time.Millisecond)
		return strings.Contains(base.ask("XINFO GROUPS log"), "consumers 2") && base.ask("ATOLL.GET log") == before
	})
	m.Split(t)
	meshtest.Await(t, "an entry", func() bool { return entryID.MatchString(camp.ask("ATOLL.ONCE one XADD log * what fire")) })
	m.Fault(t, "{do: heal}")
	meshtest.Await(t, "its delivery", func() bool { return len(got) == 1 })
}

func TestRightsOnStreams(t *testing.T) {
	m := meshtest.Start(t)
	appAt(t, m, meshtest.Cache, "").expect("XGROUP CREATE pay g 0 MKSTREAM", "OK", "ACL SETUSER ward on >ward123 ~beds %R~tents +@stream -xgroup|destroy", "OK")
	appAt(t, m, meshtest.Cache, "ward").expect("XGROUP CREATE beds g 0 MKSTREAM", "OK", "XGROUP DESTROY beds g", "NOPERM", "XGROUP SETID pay g 0", "NOPERM", "XADD tents * a 1", "NOPERM",
		"XLEN tents", "0", "XINFO STREAM pay", "NOPERM", "XREAD BLOCK 1 STREAMS beds tents 0 0", "", "XREAD STREAMS beds pay 0 0", "NOPERM",
		"XREADGROUP GROUP g c STREAMS beds pay > >", "NOPERM", "XREADGROUP GROUP g c STREAMS tents >", "NOPERM", "GET beds", "NOPERM")
}

func TestLimitsOfStreams(t *testing.T) {
	for _, node := range []string{meshtest.Keeper, meshtest.Cache} {
		a, key := appAt(t, calm(t), node, ""), meshtest.Prefix(t)
		for range 110 {
			a.ask("ATOLL.EXEC" + strings.Repeat(" 5 XADD "+key+" * a 1", 100))
		}
		a.expect("XTRIM "+key+" MAXLEN 0", "ERR", "RENAME "+key+" "+key+"2", "ERR", "XGROUP CREATE "+key+" g 0", "OK",
			"ATOLL.ONCE "+node+"-limits XREADGROUP GROUP g c STREAMS "+key+" >", "ERR", "XPENDING "+key+" g - + 1", "[]",
			"XLEN "+key, "11000", "XTRIM "+key+" MAXLEN ~ 0 LIMIT 5", "5", "XTRIM "+key+" MAXLEN ~ 0", "10000", "XTRIM "+key+" MAXLEN 0", "995", "TYPE "+key, "stream")
	}
}

func TestAPopUnderAnIDGivesNoMoreThanTheIDCanKeep(t *testing.T) {
	a := appAt(t, meshtest.Start(t), meshtest.Keeper, "")
	for i := range 30 {
		a.expect(fmt.Sprint("SADD large ", i, strings.Repeat("m", 4000)), "1")
	}
	first := a.ask("ATOLL.ONCE all SPOP large 30")
	if given := len(strings.Fields(first)); given != 16 {
		t.Errorf("it gave %d members", given)
	}
	a.expect("ATOLL.ONCE all SPOP large 30", first, "SCARD large", "14", "SET after 1", "OK")
}

func TestTheDashboardShowsAStream(t *testing.T) {
	t.Parallel()
	b, m, key := openTab(t), calm(t), meshtest.Prefix(t)
	id := appAt(t, m, meshtest.Keeper, "").ask("XADD " + key + " * what <b>fire where camp")
	b.do(chromedp.Navigate(callerOf(t, m, meshtest.Keeper).base+"/#keys"), chromedp.SendKeys("#prefix", key+"\n"))
	meshtest.Await(t, "the key alone", func() bool { return b.value(`document.querySelector("#found").textContent`) == key+"(a stream)" })
	b.value(`(document.querySelector("#found button").click(), "")`)
	b.shows("#current", id+"\twhat\t<b>fire\twhere\tcamp")
}

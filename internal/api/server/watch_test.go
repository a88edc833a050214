package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"atoll/internal/api/watch"
	"atoll/internal/data/record"
)

func TestKeyspaceNotifications(t *testing.T) {
	f := start(t, Config{})
	app, c := f.dial(), f.dial()
	app.script("SET bed:1 early", "+OK")
	c.script("UNSUBSCRIBE", "[unsubscribe nil :0]",
		"SUBSCRIBE __keyspace@0__:bed:1", "[subscribe __keyspace@0__:bed:1 :1]",
		"SUBSCRIBE __keyevent@0__:del", "[subscribe __keyevent@0__:del :2]",
		"PSUBSCRIBE __keyspace@*__:bed:?", "[psubscribe __keyspace@*__:bed:? :3]",
		"PING", "[pong ]", "GET a", "-ERR Can't execute 'get'...", "SET a 1", "-ERR Can't execute 'set'...")
	app.script("SET bed:1 x", "+OK", "SET bed:10 x", "+OK", "DECR bed:2", ":-1", "SET bed:2 x NX", "nil", "DEL bed:10 a", ":1")
	c.expect("[message __keyspace@0__:bed:1 set]", "[pmessage __keyspace@*__:bed:? __keyspace@0__:bed:1 set]",
		"[pmessage __keyspace@*__:bed:? __keyspace@0__:bed:2 incrby]", "[message __keyevent@0__:del bed:10]")

	app.script("CONFIG GET notify*", "[notify-keyspace-events AKE]", "CONFIG SET notify-keyspace-events Q", "-ERR CONFIG SET failed...",
		"CONFIG SET save x", "-ERR ...", "CONFIG SET notify-keyspace-events Exg", "+OK", "CONFIG GET notify*", "[notify-keyspace-events gxE]",
		"SET bed:1 y", "+OK", "DEL bed:1", ":1")
	c.expect("[message __keyevent@0__:del bed:1]")
	c.script("PUNSUBSCRIBE", "[punsubscribe __keyspace@*__:bed:? :2]", "UNSUBSCRIBE", "[unsubscribe __keyevent@0__:del :1]")
	c.expect("[unsubscribe __keyspace@0__:bed:1 :0]")
	c.script("GET bed:2", "-1")
	if n := f.server.subscribed.Load(); n != 0 {
		t.Errorf("%d bytes still count as subscribed", n)
	}
}

func TestASubscriberIsToldOfAnOutageAndThenOfWhatChanged(t *testing.T) {
	for _, trouble := range []string{"stale", "stuck"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			f := start(t, Config{})
			flag := &f.stale
			app, c, late := f.dial(), f.dial(), f.dial()
			c.script("HELLO 3", "{server...", "SUBSCRIBE __keyspace@0__:k", "<subscribe __keyspace@0__:k :1>", "GET k", "nil", "PING", "+PONG")
			if trouble == "stuck" {
				flag = &f.stuck
			}
			flag.Store(true)
			c.expect("<message __keyspace@0__:k stale>")
			late.script("PSUBSCRIBE __keyspace@0__:*", "[psubscribe __keyspace@0__:* :1]")
			late.expect("[pmessage __keyspace@0__:* __atoll__:status stale]")
			f.stale.Store(true)
			f.stuck.Store(false)
			app.script("SET k 1", "+OK")
			f.stale.Store(false)
			c.expect("<message __keyspace@0__:k set>", "<message __keyspace@0__:k fresh>")
			late.expect("[pmessage __keyspace@0__:* __keyspace@0__:k set]", "[pmessage __keyspace@0__:* __atoll__:status fresh]")
		})
	}
}

func TestSubscriptionsArePipelinedAndLimited(t *testing.T) {
	c := start(t, Config{}).dial()
	var steps []string
	for i := range maxSubscriptions {
		steps = append(steps, fmt.Sprint("SUBSCRIBE __keyspace@0__:", i), fmt.Sprintf("[subscribe __keyspace@0__:%d :%d]", i, i+1))
	}
	c.script(steps...)
	c.script("SUBSCRIBE more", "-ERR too many subscriptions...", "RESET", "+RESET",
		"PSUBSCRIBE "+strings.Repeat("*", maxPatternBytes+1), "-ERR pattern too large...", "GET k", "nil")
}

func TestWatch(t *testing.T) {
	f := start(t, Config{})
	app, c := f.dial(), f.dial()
	app.script("SET b*2 two", "+OK", "SET b*0 gone", "+OK", "DEL b*0", ":1", "SET bed other", "+OK")
	c.script("SET b*1 one", "+OK", "ATOLL.WATCH b*", "[value b*1 one 0000...")
	c.expect("[value b*2 two 0000...", "[synced]")
	app.script("DEL b*1", ":1")
	c.expect("[value b*1 nil 0000...")
	c.send("ATOLL.SESSION")
	token := c.reply()
	app.expectToken(token)
	c.script("PING", "+PONG", "SET a 1", "-ERR Can't execute 'set'...", "ATOLL.WATCH a", "-ERR Can't...", "ATOLL.UNWATCH", "+OK",
		"GET a", "nil", "HELLO 3", "{server...", "ATOLL.WATCH none", "<synced>")
	f.stale.Store(true)
	c.expect("-STALE the watch has ended: behind")
	c.script("ATOLL.WATCH b", "-STALE ...")
	f.stale.Store(false)
	c.script("GET b*2", "two")

	behind := start(t, Config{}).dial()
	behind.script("ATOLL.SESSION "+token, "a1...", "ATOLL.WATCH b", "-STALE ...")
}

func TestASlowWatcherGetsTheLatestValuesInBoundedMemory(t *testing.T) {
	const keys, rounds = 20, 60
	f := start(t, Config{})
	app, slow, quick := f.dial(), f.dial(), f.dial()
	slow.script("ATOLL.WATCH k", "[synced]")
	quick.script("ATOLL.WATCH k0", "[synced]")
	padding := strings.Repeat("x", 60<<10)
	for round := range rounds {
		for i := range keys {
			app.script(fmt.Sprintf("SET k%d %03d%s", i, round, padding), "+OK")
		}
		quick.expect(fmt.Sprintf("[value k0 %03d...", round))
	}
	app.script("DEL k0", ":1")
	time.Sleep(50 * time.Millisecond)
	latest, done, sent := map[string]string{}, 0, 0
	for ; done < keys; sent++ {
		fields := strings.Fields(slow.reply())
		if len(fields) != 4 {
			t.Fatalf("got %.100q with %d keys up to date", fields, done)
		}
		key, value := fields[1], fields[2][:3]
		if value < latest[key] {
			t.Fatalf("%s went from %s to %s", key, latest[key], value)
		}
		if value != latest[key] && (value == "nil" || value == fmt.Sprintf("%03d", rounds-1) && key != "k0") {
			done++
		}
		latest[key] = value
	}
	if sent > keys*rounds/2 {
		t.Errorf("%d of %d values were kept for the slow watcher", sent, keys*rounds)
	}
}

func TestASubscriptionAddedDuringAnOutageIsToldOfIt(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.stale.Store(true)
	c.script("SUBSCRIBE __keyspace@0__:a", "[subscribe __keyspace@0__:a :1]")
	c.expect("[message __keyspace@0__:a stale]")
	c.script("SUBSCRIBE __atoll__:status __keyevent@0__:set", "[subscribe __atoll__:status :2]")
	c.expect("[subscribe __keyevent@0__:set :3]", "[message __atoll__:status stale]")
	c.script("PSUBSCRIBE __keyspace@0__:b*", "[psubscribe __keyspace@0__:b* :4]")
	c.expect("[pmessage __keyspace@0__:b* __atoll__:status stale]")
	c.script("UNSUBSCRIBE __keyspace@0__:a", "[unsubscribe __keyspace@0__:a :3]")
	f.stale.Store(false)
	c.expect("[message __atoll__:status fresh]", "[pmessage __keyspace@0__:b* __atoll__:status fresh]")
	c.script("SUBSCRIBE __keyspace@0__:c", "[subscribe __keyspace@0__:c :4]", "PING", "[pong ]")
}

func TestSubscriptionsInOnePipelineWaitTogether(t *testing.T) {
	f := start(t, Config{})
	var steps []string
	for i := range 10000 { // one at a time, each would wait for a millisecond or more
		name := fmt.Sprint("__keyspace@0__:", i)
		steps = append(steps, "SUBSCRIBE "+name, "[subscribe "+name+" :1]", "PING", "[pong ]",
			"UNSUBSCRIBE "+name, "[unsubscribe "+name+" :0]", "PING", "+PONG", "GET k", "nil")
	}
	c := f.dial()
	within(t, 0, 2*DefaultTimeout, func() {
		for pipeline := range slices.Chunk(steps, 5000) {
			c.script(pipeline...)
		}
	})
	c.script("SUBSCRIBE __keyspace@0__:k", "[subscribe __keyspace@0__:k :1]")
	f.dial().script("SET k 1", "+OK")
	c.expect("[message __keyspace@0__:k set]")
}

// leaveFarBehind gives a subscriber much work and nothing to send, since no pattern matches.
func (f *fake) leaveFarBehind(c *client) {
	app := f.dial()
	var patterns []string
	for i := range maxSubscriptions {
		patterns = append(patterns, fmt.Sprint("__keyspace@0__:*:team-", i))
	}
	for some := range slices.Chunk(patterns, 1000) {
		c.send("PSUBSCRIBE " + strings.Join(some, " "))
		c.replies(len(some))
	}
	for batch := range 40 {
		var pairs []string
		for i := range 500 {
			pairs = append(pairs, fmt.Sprintf("%s:%d:%d v", strings.Repeat("k", 40), batch, i))
		}
		app.script("MSET "+strings.Join(pairs, " "), "+OK")
	}
}

func TestASubscriberThatIsFarBehindIsStillAnswered(t *testing.T) {
	f := start(t, Config{})
	c := f.dial()
	f.leaveFarBehind(c)
	within(t, 0, DefaultTimeout, func() {
		for c.send("PING"); c.reply() != "[pong ]"; { // it may be told that it is stale
		}
	})
}

func TestAfterAGapEveryKindOfChangeGivesAnEvent(t *testing.T) {
	for event := range record.Events {
		c := &conn{server: new(Server)}
		c.subscriptions = &subscriptions{channels: map[string]bool{keyspaceChannel + "log": true}, stale: true}
		if c.notify(&watch.Update{Kind: watch.Changed, Key: []byte("log"), Event: event}); len(c.out.Buf) == 0 {
			t.Errorf("event %d gives no message", event)
		}
	}
}

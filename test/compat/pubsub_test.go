package compat

import (
	"bufio"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

func TestRandomPubSubGetsValkeysReplies(t *testing.T) {
	compareOnEach(t, func(t *testing.T, connect func() pair, prefix string) {
		listener, publisher, r := connect(), connect(), rand.New(rand.NewPCG(1, 7))
		listener.agree(words("SUBSCRIBE ~end", prefix))
		for range 150 {
			listener.agree(words(pick(r, "SUBSCRIBE ~a ~b", "SUBSCRIBE ~a", "PSUBSCRIBE ~[ab]", "SSUBSCRIBE ~a", "UNSUBSCRIBE ~a", "UNSUBSCRIBE ~b ~c",
				"PUNSUBSCRIBE", "SUNSUBSCRIBE", "SUNSUBSCRIBE ~b"), prefix))
			publisher.agreeTogether(sentences(pick(r, "PUBLISH ~a 1; PUBLISH ~b 2; PUBLISH ~a 3", "SPUBLISH ~a 4; PUBLISH ~c 5", "PUBLISH ~a",
				"PUBSUB NUMSUB ~a ~b ~c", "PUBSUB NUMSUB", "PUBSUB SHARDNUMSUB ~a", "PUBSUB CHANNELS ~a*", "PUBSUB SHARDCHANNELS ~*",
				"INCR ~n; PUBLISH ~a 6; GET ~n; PUBLISH ~b 7", "MULTI; INCR ~n; PUBLISH ~a 8; PUBLISH ~b 9; EXEC", "MULTI; PUBLISH ~a 10; EXEC")+
				"; PUBLISH ~end over", prefix)...)
			expect(t, "the messages", listener.atoll.readThrough("over\r\n"), listener.valkey.readThrough("over\r\n"))
		}
	})
}

func TestMessagesReachTheirIslandThroughASplitAndANewHost(t *testing.T) {
	m := meshtest.Start(t)
	base, camp := dial(t, m.Addr(meshtest.Cache), 2), dial(t, m.Addr("camp-1"), 2)
	atBase, atCamp := dial(t, m.Addr("base-3"), 2), dial(t, m.Addr("camp-0"), 2)
	atBase.together(words("SUBSCRIBE news", ""))
	atCamp.together(words("SUBSCRIBE news", ""))
	publish := func(from *wire, text string, to ...*wire) {
		t.Helper()
		expect(t, "the receivers of "+text, from.together(words("PUBLISH news "+text, "")), fmt.Sprintf(":%d\r\n", len(to)))
		for _, w := range to {
			expect(t, "messages up to "+text, strings.Count(w.readThrough(text+"\r\n"), "message"), 1)
		}
	}
	awaitCount := func(w *wire, count string) {
		meshtest.Await(t, "a count of "+count, func() bool { return strings.HasSuffix(w.together(words("PUBSUB NUMSUB news", "")), ":"+count+"\r\n") })
	}
	publish(base, "first", atBase, atCamp)
	m.Split(t)
	awaitCount(base, "1")
	publish(base, "north", atBase)
	publish(camp, "south", atCamp)
	m.Fault(t, "{do: heal}")
	m.Fault(t, "{do: kill, node: base-0}")
	meshtest.Await(t, "a new host", func() bool {
		return strings.Contains(camp.together(words("INFO atoll", "")), "atoll_host:base-1")
	})
	awaitCount(camp, "2")
	publish(camp, "again", atBase, atCamp)
}

func TestAUserPublishesAndListsOnlyItsChannels(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, prefix := dial(t, addr, 2), meshtest.Prefix(t)
		dial(t, addr, 2).together(words("SUBSCRIBE ~own ~other __keyspace@0__:~secret", prefix))
		w.together(words("ACL SETUSER crier reset on >p +@all &~own &__keyspace@0__:*", prefix), words("AUTH crier p", ""))
		expect(t, "the replies", w.together(sentences("PUBLISH ~own x; PUBLISH ~other x; PUBSUB CHANNELS", prefix)...),
			fmt.Sprintf(":1\r\n-NOPERM No permissions to access a channel\r\n*1\r\n$%d\r\n%sown\r\n", len(prefix)+3, prefix))
	})
}

func TestASubscriberThatNeverReadsIsCutOff(t *testing.T) {
	meshtest.OnEachRole(t, func(t *testing.T, _, addr string) {
		w, channel := dial(t, addr, 2), meshtest.Prefix(t)
		dial(t, addr, 2).together([]string{"SUBSCRIBE", channel})
		sent := 0
		for w.together([]string{"PUBLISH", channel, strings.Repeat("x", 64<<10)}) == ":1\r\n" && sent < 2000 {
			sent++
		}
		expect(t, fmt.Sprint("an end after 32 to 64 MiB, not ", sent/16), sent > 512 && sent < 1024, true)
	})
}

func TestMessagesPassBetweenHTTPAndTheGoClient(t *testing.T) {
	m, err := meshtest.Calm()
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), meshtest.Patience)
	defer cancel()
	base, browser := "http://"+m.Nodes()[4].HTTP+"/v1/messages?", http.Client{Timeout: meshtest.Patience}
	stream, err := browser.Get(base + "pattern=to-page*")
	must(t, err)
	defer stream.Body.Close()
	lines := bufio.NewScanner(stream.Body)
	for lines.Scan() && lines.Text() != "event: synced" {
	}
	c, err := client.New(client.Options{Addrs: m.Addrs("camp-1")})
	must(t, err)
	defer c.Close()
	for message, err := range c.Subscribe(ctx, "to-go") {
		if must(t, err); !message.Subscribed {
			_, err = c.Publish(ctx, "to-page/1", message.Payload)
			must(t, err)
			break
		}
		reply, err := browser.Post(base+"channel=to-go", "text/plain", strings.NewReader("two\nlines"))
		must(t, err)
		must(t, reply.Body.Close())
	}
	for lines.Scan() && lines.Text() != "event: message" {
	}
	lines.Scan()
	expect(t, "the event", lines.Text(), `data: {"key":"to-page/1","value":"two\nlines"}`)
}

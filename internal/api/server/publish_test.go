package server

import (
	"slices"
	"testing"
	"time"

	"atoll/internal/island/pubsub"
)

// A heldBroker is a host's, and runs only when the test says.
type heldBroker struct {
	pubsub.Broker
	calls     chan func(*pubsub.Broker)
	delivered int
}

func startWithBroker(t *testing.T) (*fake, *heldBroker) {
	b := &heldBroker{calls: make(chan func(*pubsub.Broker), 8)}
	b.Members = slices.Values([]uint64{b.Boot})
	b.Deliver = func(pubsub.Topic, []string, []byte, pubsub.Stamp) { b.delivered++ }
	b.Subscribe(pubsub.Topic{Name: "alerts"}, 1)
	return startWithUsers(t, Config{Timeout: 300 * time.Millisecond, WithBroker: func(do func(*pubsub.Broker)) { b.calls <- do }}), b
}

// run serves the calls that have come. Its clock stands still, so it refuses none.
func (b *heldBroker) run() {
	for len(b.calls) > 0 {
		(<-b.calls)(&b.Broker)
	}
	b.Step(0, pubsub.Route{Open: true})
}

func (b *heldBroker) awaitCall(t *testing.T) {
	t.Helper()
	select {
	case call := <-b.calls:
		call(&b.Broker)
	case <-time.After(5 * time.Second):
		b.run() // or its connection would never end
		t.Fatal("the broker got no call")
	}
}

func (b *heldBroker) expectDelivered(t *testing.T, want int) {
	t.Helper()
	if got := b.delivered; got != want {
		t.Errorf("%d messages were delivered, want %d", got, want)
	}
}

// doubtUsers has the node seek its users, as it does after a start or a long pause.
func (f *fake) doubtUsers() {
	f.seeking.Store(true)
	f.server.logins.settled.Store(false)
}

func TestANewSubscriptionGetsNoMessageFromBeforeIt(t *testing.T) {
	for _, way := range []struct {
		kind             pubsub.Kind
		command, message string
	}{
		{pubsub.Channel, "subscribe", "[message alerts"}, {pubsub.Pattern, "psubscribe", "[pmessage alerts alerts"}, {pubsub.Shard, "ssubscribe", "[smessage alerts"},
	} {
		f, b := startWithBroker(t)
		stamp := func() (s pubsub.Stamp) {
			b.Ask(&pubsub.Question{Verb: pubsub.Totals, Deadline: time.Hour, Done: func(a *pubsub.Answer) { s = a.Stamp }})
			b.run()
			return s
		}
		c, before := f.dial(), stamp()
		c.send(way.command + " alerts")
		b.awaitCall(t)
		b.awaitCall(t)
		b.run()
		c.expect("[" + way.command + " alerts :1]")
		to := pubsub.Topic{Kind: channelKind(way.kind == pubsub.Shard), Name: "alerts"}
		f.server.Deliver(to, []string{"alerts"}, []byte("old"), before)
		f.server.Deliver(to, []string{"alerts"}, []byte("new"), stamp())
		c.expect(way.message + " new]")
	}
}

func TestAMessageThatIsRefusedForWantOfTheUsersIsNotDelivered(t *testing.T) {
	f, b := startWithBroker(t)
	f.doubtUsers()
	f.dial().script("PUBLISH alerts a", "-TRYAGAIN...", "PUBLISH alerts b", "-TRYAGAIN...")
	b.run()
	b.expectDelivered(t, 0)
}

func TestAMessageThatTheBrokerHasIsNotRefusedAfterAPause(t *testing.T) {
	f, b := startWithBroker(t)
	c := f.dial()
	c.send("PUBLISH alerts a")
	b.awaitCall(t)
	f.doubtUsers()
	f.server.each(func(c *conn) { c.sock.wake() })
	time.Sleep(2 * f.server.hold)
	b.run()
	c.expect(":1")
	b.expectDelivered(t, 1)
}

func TestATransactionThatReadsAsAGapOpensIsNotRefusedOnceItHasPublished(t *testing.T) {
	f, b := startWithBroker(t)
	c := f.dial()
	c.send("MULTI", "MGET a b", "PUBLISH alerts a", "EXEC")
	b.awaitCall(t)
	f.tears.Add(1)
	b.run()
	c.expect("+OK", "+QUEUED", "+QUEUED", "[[nil nil] :1]")
	b.expectDelivered(t, 1)
}

func TestARefusalInvitesNoResendOfAPipelineThatPublishes(t *testing.T) {
	f, b := startWithBroker(t)
	f.stall()
	c := f.dial()
	c.send("SET k 1", "PUBLISH alerts a")
	b.awaitCall(t)
	b.run()
	c.expect("-"+refusedInPart, ":1")
}

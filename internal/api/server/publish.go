package server

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"atoll/internal/island/pubsub"
)

var publishCommands = []*command{
	{name: "publish", arity: 3, asks: publishQuestion, summary: "Sends a message to a channel's subscribers in this island."},
	{name: "spublish", arity: 3, asks: publishQuestion, summary: "Is PUBLISH for a shard channel."},
	{name: "pubsub", arity: -2, asks: pubsubQuestion, summary: "Lists or counts this island's subscriptions."},
}

var errLongList = fmt.Sprintf("ERR too many channels: the limit is %d bytes of names; give a narrower pattern", pubsub.MaxListBytes)

// A question is one that the island's host has been asked about subscriptions.
type question struct {
	pubsub.Question
	answer *pubsub.Answer // set before ended
	ended  atomic.Bool
}

func publishQuestion(args [][]byte) (_ pubsub.Question, refusal string) {
	if len(args[1]) > maxPatternBytes {
		refusal = errPatternTooLarge
	} else if string(args[1]) == statusChannel {
		refusal = "ERR only the node itself sends to " + statusChannel
	}
	return pubsub.Question{Verb: pubsub.Publish, Topics: topicsOf(channelKind(named(args[0], "spublish")), args[1:2]), Payload: args[2]}, refusal
}

func pubsubQuestion(args [][]byte) (_ pubsub.Question, refusal string) {
	sub, names := args[1], args[2:]
	switch kind := channelKind(named(sub, "shardnumsub", "shardchannels")); {
	case named(sub, "numsub", "shardnumsub"):
		return pubsub.Question{Verb: pubsub.Count, Topics: topicsOf(kind, names)}, ""
	case named(sub, "numpat") && len(names) == 0:
		return pubsub.Question{Verb: pubsub.Totals}, ""
	case !named(sub, "channels", "shardchannels") || len(names) > 1:
		return pubsub.Question{}, subcommandError(sub)
	case len(names) == 0:
		return pubsub.Question{Verb: pubsub.List, Topics: []pubsub.Topic{{Kind: kind, Name: "*"}}}, ""
	case len(names[0]) > maxPatternBytes:
		return pubsub.Question{}, errPatternTooLarge
	default:
		return pubsub.Question{Verb: pubsub.List, Topics: topicsOf(kind, names)}, ""
	}
}

func channelKind(shard bool) pubsub.Kind {
	if shard {
		return pubsub.Shard
	}
	return pubsub.Channel
}

func topicsOf(kind pubsub.Kind, names [][]byte) (topics []pubsub.Topic) {
	for _, name := range names {
		topics = append(topics, pubsub.Topic{Kind: kind, Name: string(name)})
	}
	return topics
}

// put hands a question to the broker, which calls wake by the deadline.
func (s *Server) put(what pubsub.Question, deadline time.Duration, wake func()) *question {
	q := &question{Question: what}
	q.Deadline, q.Done = deadline, func(a *pubsub.Answer) {
		q.answer = a
		q.ended.Store(true)
		wake()
	}
	if s.cfg.WithBroker == nil || s.backend.Hopeless() {
		q.Done(nil)
	} else {
		s.cfg.WithBroker(func(b *pubsub.Broker) { b.Ask(&q.Question) })
	}
	return q
}

// askAhead starts the questions in the queue, so that a pipeline of them takes one round trip.
// None passes a write that has not ended: a message often tells its readers to look at that key.
func (c *conn) askAhead() {
	for ; c.questioned < c.passed; c.questioned++ {
		switch k := &c.queue[c.questioned]; {
		case k.is(write) && (k.flight == nil || !k.flight.landed.Load()):
			return
		case k.is(write):
			c.askInside(k)
		case k.refusal == "" && k.cmd.asksInside && !c.startMessages(k):
			return
		case k.is(plain) && k.cmd.asks != nil && !c.startQuestion(k):
			return
		}
	}
}

// startQuestion puts k to the broker, or refuses it, or reports false if it must wait. Once it is put, only the broker may refuse it.
func (c *conn) startQuestion(k *call) bool {
	if !c.mayAsk(k) {
		return k.refusal != ""
	}
	var what pubsub.Question
	if what, k.refusal = k.cmd.asks(k.args); k.refusal == "" {
		k.question = c.server.put(what, k.arrived+c.server.hold, c.sock.wake)
	}
	return true
}

// mayAsk reports false if k is refused, or must wait.
func (c *conn) mayAsk(k *call) bool {
	if c.permit(k); !c.authed {
		k.refusal = errNoAuth
	}
	return k.refusal == "" && !c.awaitsUsers(k)
}

// answerQuestion reports false while the call at the front must wait.
func (c *conn) answerQuestion(k *call) bool {
	if k.question == nil || !k.question.ended.Load() {
		return false
	}
	if k.question.Verb == pubsub.Publish { // which cannot be taken back
		c.wordAnswer(k)
	} else if refusal := c.refusalNow(k); refusal != "" {
		c.refuse(k, refusal)
	} else {
		c.wordAnswer(k)
	}
	return true
}

func (c *conn) wordAnswer(k *call) {
	switch q, a := k.question, k.question.answer; {
	case a == nil:
		c.refuse(k, "TRYAGAIN this node has no host, or its links are too busy")
	case q.Verb == pubsub.Count:
		c.out.Array(2 * len(a.Counts))
		for i, count := range a.Counts {
			c.intField(q.Topics[i].Name, int64(count))
		}
	case q.Verb != pubsub.List:
		c.out.Int(int64(a.Counts[0]))
	case len(a.Counts) > 0:
		c.out.Error(errLongList)
	default:
		c.textList(slices.DeleteFunc(slices.Clone(a.Names), c.hidesChannel))
	}
}

// hidesChannel reports whether the connection must not learn that a channel is in use. Its name may hold a key's.
func (c *conn) hidesChannel(name string) bool {
	key, ofKey := strings.CutPrefix(name, keyspaceChannel)
	return !c.authed || !c.user.MayListen([]byte(name), false) || ofKey && c.hides([]byte(key))
}

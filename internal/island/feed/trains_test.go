package feed

import (
	"testing"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

func TestOnlyBatchesThatNobodyAwaitsGoInTrains(t *testing.T) {
	const ticket = 7
	w, nodes := newChain(t, 2)
	host, child := nodes[0], nodes[1].id
	inTrain := func(answered uint64) bool {
		w.next[1]++
		builder := record.NewBuilder(frontier.Dot{Origin: 1, Seq: w.next[1]})
		builder.Add([]byte("key"), record.State{}, nil)
		builder.Answer(record.Answer{Ticket: answered, Seq: w.next[1]})
		before := host.inTrains
		host.Publish(w.now, builder.Finish())
		return host.inTrains > before
	}
	if inTrain(ticket) {
		t.Error("a batch of a quiet feed waits")
	}
	host.save(1, busyBatches, 10)
	if !inTrain(ticket) {
		t.Error("a batch that nobody awaits goes at once")
	}
	host.Requested(w.now, child, ticket)
	if inTrain(ticket) || inTrain(ticket|record.LateTicket) || !inTrain(ticket+1) {
		t.Error("not just the child's own answers go at once")
	}
	host.Hurry(w.now, child)
	if inTrain(ticket + 1) {
		t.Error("a batch waits on its way to an outpost")
	}
	host.save(1, int((recentAge+time.Second)/stepTime), 10)
	if !inTrain(ticket) || len(host.waysBack) > 0 {
		t.Error("a child that has stopped asking is still hurried")
	}
}

package link

import "time"

// When packets go, and when their acks do. A packet costs both ends a system
// call and a wake-up, so small messages on a busy link share one, and acks wait
// for one that is going anyway.
const (
	// For talkTime after a question, another is expected. It will carry the acks
	// and show up any loss, so other packets let their acks wait for lazyAck.
	talkTime = 25 * time.Millisecond
	lazyAck  = 12 * time.Millisecond
	// Small packets are an eighth of a round trip apart, up to maxGather.
	maxGather = 1500 * time.Microsecond
)

// A haste says how soon a packet with data wants its ack.
type haste uint8

const (
	usual    haste = iota
	question       // at once, since the answer can carry it
	lazy
)

// Hurry says that the peer will answer what was just sent as soon as it arrives.
// The link then resends after one round trip with no answer.
func (e *Endpoint) Hurry(peer string) {
	if l := e.linkTo(peer); l != nil {
		l.asking = true
	}
}

// appendHaste marks a packet of the live lane.
func (l *link) appendHaste(b []byte, now time.Duration, p *sent) []byte {
	switch {
	case l.asking:
		l.asking, l.talkUntil, p.haste = false, now+talkTime, question
		return append(b, frameQuestion)
	case now < l.talkUntil:
		p.haste = lazy
		return append(b, frameLazy)
	}
	return b
}

// ackTimeout is how long a packet's ack may take before the packet is doubted.
func (l *link) ackTimeout(p *sent) time.Duration {
	if l.cramped(l.e.now) {
		return l.rtt.latest() + slowBeat // the next beat shows a loss
	}
	switch p.haste {
	case question:
		return l.rtt.latest()
	case lazy:
		return l.rtt.latest() + max(lazyAck, ackDelay(l.rtt.smooth))
	}
	return l.rtt.ackTimeout()
}

// resendOlder answers a peer that is waiting, and whose ack has just left out a
// live packet of this age. That is most likely the answer that it waits for.
func (l *link) resendOlder(now, age time.Duration) {
	if p, _ := l.doubted(); p != nil && !p.backlog && now-p.at > age && !l.cramped(now) {
		l.resend(p)
	}
}

// gatherUntil is when live data that fills no packet may go.
func (l *link) gatherUntil() time.Duration {
	if gap := l.crampedGap(); gap > 0 && l.out[Write].unsent()+l.out[Feed].unsent() < smallPacket {
		return l.dataAt + gap
	}
	if l.sendBy > 0 && l.out[Write].unsent() < maxSymbol/2 {
		return l.sendBy
	}
	if l.asking || l.rtt.short() || l.out[Control].unsent() > 0 || l.out[Write].unsent()+l.out[Feed].unsent() >= maxSymbol/2 {
		return 0
	}
	return l.dataAt + min(l.rtt.least()/8, maxGather)
}

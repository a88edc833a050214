package link

import "time"

// trainGap is the longest that a message waits for company; see SendInTrain.
const trainGap = 50 * time.Millisecond

// SendInTrain is Send for a message of the feed that nobody is waiting for. Packets, their repairs and acks, and the peer's
// wake-ups cost far more than their bytes. So it leaves with the link's next packet, or trainGap after the last.
// A train is never longer than may leave at once, so it holds up nothing that comes behind it.
func (e *Endpoint) SendInTrain(peer string, msg []byte) {
	l := e.linkTo(peer)
	if l == nil {
		return
	}
	by, out, live := l.dataAt+trainGap, &l.out[Feed], &l.control.live
	if by <= e.now || float64(out.unsent()+len(msg)) > max(live.rate*live.burst.Seconds(), 2*maxSymbol) {
		by = 0
	}
	if l.admits(Feed, msg, by) {
		out.push(e.now, msg, nil)
		out.messages.at(out.messages.len() - 1).at = max(e.now, l.sendBy) // that wait is no sign of a queue
	}
}

package sim

import (
	"net/netip"
	"slices"
	"time"

	"atoll/internal/node"
	"atoll/internal/storage/replica"
)

const (
	// socketPackets stands for the buffer of a running process's socket.
	socketPackets = 4096
	// appsTurn is how long Go lets the app port run before the loop has its turn.
	appsTurn = 10 * time.Millisecond
	// timerSlack is how late a timer fires on an idle machine.
	timerSlack = 60 * time.Microsecond
)

// A loop drives a node whose work takes processor time, as internal/node does, and rests by the same code.
// One thread serves the apps' sockets and makes the passes. A pass takes effect as it gets a core,
// but its packets and disk jobs leave only once its time is spent.
type loop struct {
	meter
	p      *process
	thread *thread
	lanes  [replica.Lanes]*thread
	rester node.Rester
	pacer  node.Pacer

	socket []packet
	sends  []appSend                // in the apps' sockets
	readAt map[uint32]time.Duration // when each connection was last read
	inbox  []func()
	outbox []func()

	awake   bool // the thread has a core or waits for one
	slept   bool // since its last turn
	rung    bool // a pass is wanted
	resting bool // packets do not ring
	passing bool
	waited  bool // for the bell, since the last pass

	next, alarm      time.Duration // in true time: when the last pass wants the next, and when the timer is set for
	due              time.Duration // next, on the boot clock
	wokeAt, passedAt time.Duration

	importing bool   // an import has the store
	afterPass func() // an import that waits for it
	pieces    []piece

	begin func() time.Duration // turn and endTurn, made once
	end   func()
}

type packet struct {
	from    netip.AddrPort
	data    []byte
	arrived time.Duration
}

// An appSend is a write or a pipeline of reads.
type appSend struct {
	keys int
	read bool   // a node's reads share a connection, so those that wait together are one pipeline
	do   func() // on the loop; nil if the app port answers from the store

	// If a write names its connection, it is read with any earlier one of that which was still waiting when it came.
	connection uint32
	arrived    time.Duration
}

func (m *Machine) startLoop() {
	l := &loop{meter: meter{m: m}, p: m.process, thread: m.pool.thread(m.nice), next: forever, passedAt: m.w.now, readAt: map[uint32]time.Duration{}}
	l.views, l.store = m.Node.Work()
	for i := range l.lanes {
		l.lanes[i] = m.pool.thread(m.nice)
	}
	l.begin, l.end = l.turn, l.endTurn
	m.loop = l
}

func (l *loop) runs() bool { return l.m.process == l.p && !l.p.paused && !l.p.starved }

func (l *loop) receive(from netip.AddrPort, data []byte) {
	if len(l.socket) < socketPackets {
		l.socket = append(l.socket, packet{from, data, l.m.w.now})
	}
	if !l.resting {
		l.ring()
	}
}

func (l *loop) fromApp(s appSend) {
	s.arrived = l.m.w.now
	l.sends = append(l.sends, s)
	l.wake()
}

func (l *loop) post(do func()) {
	l.inbox = append(l.inbox, do)
	l.ring()
}

func (l *loop) ring() {
	l.rung = true
	l.wake()
}

// wake asks for a core, if there is work that can be done.
func (l *loop) wake() {
	if !l.awake && l.runs() && (len(l.sends) > 0 || l.rung && !l.importing) {
		l.awake, l.wokeAt = true, l.m.w.now
		l.thread.run(l.begin, l.end)
	}
}

func (l *loop) turn() time.Duration {
	if !l.runs() {
		return 0
	}
	if l.slept {
		l.add(Wake, 1)
	}
	if l.serveApps(); l.rung && !l.importing {
		l.pass()
	}
	l.m.used.Ran += l.owed
	return l.take()
}

func (l *loop) serveApps() {
	for read := false; len(l.sends) > 0 && l.owed < appsTurn; l.sends = l.sends[1:] {
		s := l.sends[0]
		if shares := s.read && read || s.connection != 0 && s.arrived <= l.readAt[s.connection]; !shares {
			l.add(AppSend, 1)
			l.readAt[s.connection] = l.m.w.now
		}
		read = read || s.read
		if l.add(AppKey, float64(s.keys)); s.do != nil {
			l.inbox, l.rung = append(l.inbox, s.do), l.rung || !l.rester.Resting()
		}
	}
}

func (l *loop) pass() {
	m, w := l.m, l.m.w
	now, rested := m.Clock(), l.rester.Resting()
	if l.waited {
		l.rester.Woke(now, l.due)
	}
	l.rung, l.passing = false, true
	packets, events := min(len(l.socket), node.MaxDrain), l.inbox
	for _, p := range l.socket[:packets] {
		l.notePacket(p.data)
		m.Node.Receive(now, w.now-p.arrived, p.from, p.data)
	}
	l.socket, l.inbox = slices.Delete(l.socket, 0, packets), nil
	for _, do := range events {
		do()
	}
	wait, alive := m.stepNode(l.p)
	if !alive {
		return
	}
	m.used.Passes++
	l.add(Pass, 1)
	l.add(ColdPass, min(float64(w.now-l.passedAt)/float64(coldAfter), 1))
	if joined := l.read(); joined > 0 && m.Node.Status().Host == m.ID {
		l.add(Order, joined)
	}
	arrivals, awaited := m.Node.Beat(now, packets)
	l.resting = l.rester.Step(now, arrivals+len(events), awaited) > 0
	l.due = l.rester.Until(now, now+wait)
	l.next = w.now + time.Duration(float64(l.due-now)/(1+m.drift)) + timerSlack
	l.rung = l.rung || l.due <= now || len(l.socket) > 0 || rested != l.rester.Resting()
}

func (l *loop) notePacket(data []byte) {
	l.m.used.Packets++
	l.add(Packet, 1)
	l.add(PacketByte, float64(len(data)))
}

// send holds a packet until the end of the pass.
func (l *loop) send(to netip.AddrPort, data []byte) {
	l.notePacket(data)
	data = slices.Clone(data)
	l.outbox = append(l.outbox, func() { l.m.w.network.send(l.m, to, data) })
}

func (l *loop) endTurn() {
	if l.m.process != l.p {
		return
	}
	for _, do := range l.outbox {
		do()
	}
	if l.outbox = slices.Delete(l.outbox, 0, len(l.outbox)); l.passing {
		l.endPass()
	}
	l.m.used.Awake += l.m.w.now - l.wokeAt
	l.awake = false
	l.wake()
	l.slept = !l.awake
}

func (l *loop) endPass() {
	w := l.m.w
	l.pacer.NotePass(l.m.Clock(), w.now-l.wokeAt)
	l.rung = l.rung || !l.resting && len(l.socket) > 0
	l.passing, l.waited, l.passedAt = false, !l.rung, w.now
	if waiting := l.afterPass; waiting != nil {
		l.afterPass = nil
		waiting()
	}
	l.setAlarm()
}

// setAlarm leaves a timer that is early alone, so that the agenda holds few of them.
func (l *loop) setAlarm() {
	w, at := l.m.w, l.next
	if l.alarm > w.now && l.alarm <= at {
		return
	}
	l.alarm = at
	w.After(at-w.now, func() {
		if l.alarm != at || l.passing {
			return
		}
		if w.now < l.next {
			l.setAlarm()
		} else {
			l.ring()
		}
	})
}

package sim

import (
	"time"

	"atoll/internal/storage/replica"
)

// A piece is a stretch of a disk job's processor time. The job takes effect at once, and spends its pieces afterwards.
type piece struct {
	cost     time.Duration
	locked   bool // an import's, which takes turns with the loop
	givesWay bool // its job may sleep after it
	lane     replica.Lane
	due      time.Duration // of the next
}

// jobPacer is a process's replica.Pacer. It cuts the running job into pieces.
type jobPacer struct{ p *process }

func (j jobPacer) Lock()   { j.cut(piece{}) }
func (j jobPacer) Unlock() { j.cut(piece{locked: true}) }
func (j jobPacer) GiveWay(lane replica.Lane, due time.Duration) {
	j.cut(piece{givesWay: true, lane: lane, due: due})
}
func (j jobPacer) Strained() bool { return j.p.loop != nil && j.p.loop.pacer.Strained() }

func (j jobPacer) cut(p piece) {
	if l := j.p.loop; l != nil && l.m.process == j.p {
		l.read()
		if p.cost = l.take(); p.cost > 0 || p.givesWay {
			l.pieces = append(l.pieces, p)
		}
	}
}

// runJob does a job on its lane's thread, and calls then once its time is spent.
func (l *loop) runJob(lane replica.Lane, job, then func()) {
	t := l.lanes[lane]
	l.pacer.Began(l.m.Clock(), lane)
	var pieces []piece
	var next func()
	next = func() {
		switch {
		case l.m.process != l.p:
		case !l.runs():
			l.p.held = append(l.p.held, func() { l.m.w.After(0, next) })
		case job != nil:
			pieces, job = l.cutJob(lane, job), nil
			next()
		case len(pieces) == 0:
			then()
		case pieces[0].locked && l.passing:
			l.afterPass = next
		default:
			p := pieces[0]
			pieces = pieces[1:]
			l.spendPiece(t, p, next)
		}
	}
	next()
}

func (l *loop) cutJob(lane replica.Lane, job func()) (pieces []piece) {
	if job(); lane != replica.BulkLane && lane != replica.ReadLane {
		l.add(Sync, 1)
	}
	jobPacer{l.p}.cut(piece{})
	pieces, l.pieces = l.pieces, nil
	return pieces
}

func (l *loop) spendPiece(t *thread, p piece, then func()) {
	l.importing = l.importing || p.locked
	t.spend(p.cost, func() {
		switch {
		case p.locked && l.rung && l.runs(): // the loop has waited, so the next turn is its own
			l.importing, l.afterPass = false, then
			l.wake()
		case p.locked:
			l.importing = false
			then()
		case p.givesWay:
			l.giveWay(p, then)
		default:
			then()
		}
	})
}

func (l *loop) giveWay(p piece, then func()) {
	sleep := l.pacer.SleepAt(l.m.Clock(), p.lane, p.due)
	if sleep == 0 {
		then()
		return
	}
	l.m.w.After(sleep, func() {
		l.pacer.Began(l.m.Clock(), p.lane)
		then()
	})
}

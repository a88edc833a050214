package member

import (
	"slices"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/status"
	"atoll/internal/island/fresh"
)

// settleTime is about how long keepers take to say what they await. Some take until allSaidTime, and their silence till then is no sign that they are done.
const settleTime, allSaidTime = fresh.AwaitAfter + time.Second, fresh.AwaitFewAfter + time.Second

// mergeLog follows the island's latest merge, for operators. Its start and end come from adverts, so they are known even if nobody looks.
type mergeLog struct {
	began, ended      time.Duration
	running, cutShort bool
	records           frontier.Frontier   // all that it brings to any keeper
	backlogs          map[string]uint64   // in records, of each keeper that has had one in it
	waiting           []string            // the keepers that still have one, or left with one
	transfers         map[string]transfer // to each of them
	brokeAt           time.Duration       // some of the records were last out of reach
	percent           int                 // the last that a status has given
}

// A transfer is the chunks that had come to a keeper at its last report before their join, and how long they had taken.
type transfer struct {
	chunks int
	took   time.Duration
}

// noteMerge follows each proof.
func (n *Node) noteMerge(now time.Duration) {
	m, coming := &n.mergeLog, n.barrier.Exempt().Intersect(n.barrier.Reach())
	for _, awaited := range n.barrier.Awaiting {
		coming = coming.Union(awaited)
	}
	if !n.barrier.Reach().Covers(m.records) {
		m.brokeAt = now
	}
	if !m.running {
		if len(coming) == 0 {
			return
		}
		if !m.cutShort && m.records.Covers(coming) { // a keeper's word came late
			m.running = true
		} else {
			*m = mergeLog{began: now, running: true, backlogs: map[string]uint64{}, transfers: map[string]transfer{}}
		}
	}
	m.records, m.waiting = m.records.Union(coming), slices.DeleteFunc(m.waiting, func(id string) bool { return n.view.Member(id) != nil })
	for id, awaited := range n.barrier.Awaiting {
		m.backlogs[id], m.waiting = max(m.backlogs[id], awaited.Len()), append(m.waiting, id)
	}
	if len(coming) == 0 && !n.merging() {
		m.running, m.ended, m.cutShort = false, now, len(m.waiting) > 0 || !n.barrier.Reach().Covers(m.records)
	}
}

// merging is Status.Merging.
func (n *Node) merging() bool {
	return n.barrier.Merging() || n.readsUnjoined() || len(n.front.Listed().Intersect(n.barrier.Reach())) > 0 || n.awaitsLosers()
}

func (n *Node) describeLastMerge(now time.Duration, at func(time.Duration) time.Time) *status.LastMerge {
	m := &n.mergeLog
	if m.backlogs == nil {
		return nil
	}
	last := &status.LastMerge{Began: at(m.began), Percent: m.percent, CutShort: m.cutShort, Waiting: append([]string{}, m.waiting...)}
	if m.running {
		last.Percent = n.mergePercent(now)
	} else if last.Ended = new(at(m.ended)); !m.cutShort {
		last.Percent = 100
	}
	return last
}

// mergePercent weighs each keeper's progress by its backlog. It falls only when a transfer begins again.
func (n *Node) mergePercent(now time.Duration) int {
	m := &n.mergeLog
	// No keeper awaits what is out of reach, nor says that it does in the first moments after a break. That is not being done.
	steady := now - max(m.brokeAt, n.hostlessAt)
	if len(m.waiting) == 0 || !n.barrier.Reach().Covers(m.records) || steady < settleTime {
		return m.percent
	}
	var all, left float64
	for id, records := range m.backlogs {
		if all += float64(records); slices.Contains(m.waiting, id) || steady < allSaidTime {
			report, _ := n.surveyor.Report(now, id)
			t := m.transfers[id]
			if p := report.Merge; p.Chunks > 0 && p.ChunksJoined == 0 {
				if p.ChunksDone < t.chunks {
					m.percent = 0
				}
				t = transfer{p.ChunksDone, now - m.began}
				m.transfers[id] = t
			}
			left += float64(records) - report.Merge.Share(t.took)*float64(min(report.Merge.Records, records))
		}
	}
	m.percent = max(m.percent, int(99*(all-left)/max(all, 1)))
	return m.percent
}

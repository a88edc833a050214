package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/sim/memfs"
)

// These faults leave disks working, but slow, short of room or with bad bytes.

func (s *storm) diskFaults() []func() {
	return []func(){s.strainDisk, s.strainDisk, s.strainDisk, s.rotAll, s.rotAll, s.rotAll, s.loseNewestLog, s.loseNewestLog, s.hangLeaders}
}

func (s *storm) strainDisk() {
	if m, d := s.victim(), min(s.length(), 6*time.Second); m.Node != nil {
		s.BreakDisk(m, pick(s.rand, DiskSlow, DiskNearlyFull), d)
		s.busyFor(d)
	}
}

// loseNewestLog often leaves a checkpoint that shows more than the node holds.
func (s *storm) loseNewestLog() {
	m := s.victim()
	s.Kill(m, true)
	if logs := m.files("log"); !s.lostDisk && len(logs) > 0 {
		s.lostDisk = true
		s.LoseFile(m, logs[len(logs)-1])
	}
	s.restartLater(m, scenario.DiskKept)
}

// rotAll stops a mesh that is at one, and damages a file on every node, so that each write is still on one.
func (s *storm) rotAll() {
	if s.lostDisk || s.now < s.busyUntil || !s.whole() || slices.ContainsFunc(s.machines, func(m *Machine) bool { return !m.Running() }) || !s.allReady() {
		return
	}
	s.lostDisk = true
	for _, m := range s.machines {
		s.Kill(m, true)
	}
	batches := slices.SortedFunc(maps.Values(s.batches), func(a, b *proposal) int {
		return cmp.Or(cmp.Compare(b.at, a.at), cmp.Compare(a.Range.Origin, b.Range.Origin), cmp.Compare(a.Range.First, b.Range.First))
	})
	saved := s.onDisks()
	for _, m := range s.machines {
		m.noteDiskLost()
		for try := 0; try < 10 && len(batches) > 0 && !m.damaged; try++ {
			sound, had := m.Disk.Clone(), m.replay(m.Disk).Held()
			if s.oneIn(2) {
				s.Rot(m, batches[s.rand.IntN(min(len(batches), 30))].Batch)
			} else {
				s.RotFile(m, pick(s.rand, "checkpoint", "history", "parcel"))
			}
			// No system could serve without a write that is lost everywhere, or may be.
			if m.damaged && (!s.onDisks().Covers(saved) || !m.replay(m.Disk).Damaged() || !m.knowsItsLoss(had)) {
				m.Disk, m.damaged = sound, false
			}
		}
	}
	for _, m := range s.machines {
		s.Start(m, scenario.DiskKept)
	}
	s.record.Hindered = append(s.record.Hindered, check.Span{From: s.now, To: s.now + 5*time.Second})
}

// onDisks is all that a start of every node would hold.
func (w *World) onDisks() (all frontier.Frontier) {
	for _, m := range w.machines {
		all = all.Union(m.replay(m.Disk).Held())
	}
	return all
}

// knowsItsLoss reports whether a damaged disk would count as whole, given all that it had.
func (m *Machine) knowsItsLoss(had frontier.Frontier) bool {
	r, err := replica.Offline(replica.Config{FS: m.Disk.Synced(), Mesh: member.MeshID(secret), Node: m.ID}, func(r *replica.Replica) error {
		r.AddParcel(0, replica.Parcel{Gives: had})
		return nil
	})
	if err != nil {
		panic(err)
	}
	return r.Regained(true)
}

// replay opens the synced part of a disk as a start would.
func (m *Machine) replay(disk *memfs.FS) *replica.Replica {
	r, err := replica.Open(replica.Config{FS: disk.Synced(), Mesh: member.MeshID(secret), Node: cmp.Or(m.copyOf, m.ID)})
	if err != nil {
		panic(m.ID + "'s disk does not open: " + err.Error())
	}
	return r
}

func (m *Machine) files(kind string) []string {
	names, _ := m.Disk.List()
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, kind+"-") })
}

// Rot changes a byte of a batch wherever the logs of a node that is down have it.
func (w *World) Rot(m *Machine, b record.Batch) {
	for _, good := range [][]byte{b.Data, b.Unanswered().Data} { // as a proposal, and as a committed batch
		bad := bytes.Clone(good)
		bad[len(bad)/2] ^= 0x5a
		for _, name := range m.files("log") {
			if data := m.Disk.Bytes(name); bytes.Contains(data, good) {
				w.logf("change a byte of %v in %s's %s", b.Range, m.ID, name)
				m.Disk.Replace(name, bytes.ReplaceAll(data, good, bad))
				m.spoilGuards(name)
				m.damaged = true
			}
		}
	}
}

// spoilGuards keeps a log from mending its own last frames.
func (m *Machine) spoilGuards(log string) {
	const versionAt = 25
	if data := m.Disk.Bytes(log); len(data) > disk.GuardsEnd && data[versionAt] == disk.Version {
		clear(data[disk.GuardsStart:disk.GuardsEnd])
		m.Disk.Replace(log, data)
	}
}

// RotFile changes a byte in the newest file of a kind, if a node that is down has one.
func (w *World) RotFile(m *Machine, kind string) {
	if names := m.files(kind); len(names) > 0 {
		name := slices.Max(names)
		data := m.Disk.Bytes(name)
		at := w.aim(name, data, len(data))
		w.logf("change byte %d of %s's %s", at, m.ID, name)
		data[at] ^= 0x5a
		m.Disk.Replace(name, data)
		m.damaged = true
	}
}

// aim picks one of a file's first size bytes, but none in the gap before a parity or among a log's guards, which are most of a small file.
func (w *World) aim(name string, data []byte, size int) int {
	if strings.HasPrefix(name, "log-") && size > disk.GuardsEnd {
		const headerBytes = 64
		at := w.rand.IntN(size - disk.GuardsEnd + headerBytes)
		if at >= headerBytes {
			at += disk.GuardsEnd - headerBytes
		}
		return at
	}
	gap := int(disk.FramesEnd(int64(len(data))))
	if hasGap := strings.Contains(name, "parcel") || strings.Contains(name, "checkpoint"); !hasGap || size <= gap+disk.GapBytes {
		return w.rand.IntN(size)
	}
	at := w.rand.IntN(size - disk.GapBytes)
	if at >= gap {
		at += disk.GapBytes
	}
	return at
}

// LoseFile deletes a file of a node that is down.
func (w *World) LoseFile(m *Machine, name string) {
	w.logf("delete %s's %s", m.ID, name)
	m.noteDiskLost()
	m.Disk.Unlink(name)
	m.damaged = true
}

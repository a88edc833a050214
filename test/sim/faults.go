package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"atoll/internal/storage/disk"
	"atoll/test/drill/check"
	"atoll/test/drill/scenario"
	"atoll/test/drill/topology"
	"atoll/test/sim/memfs"
)

// Do applies an event in the scenario format, such as "{do: kill, node: host}".
// It panics on one that is malformed or impossible: that is a mistake in a test.
func (w *World) Do(text string) {
	e, err := w.scenario.ParseEvent(text)
	if err != nil {
		panic(err)
	}
	w.Apply(e)
}

// Play runs the scenario's own events, to its end.
func (w *World) Play() {
	for _, e := range w.scenario.Events {
		w.After(e.At, func() { w.Apply(e) })
	}
	w.Run(w.scenario.Duration)
}

// Apply applies one event. A kill is a loss of power.
func (w *World) Apply(e scenario.Event) {
	if e.Node == "" {
		w.change(e)
		return
	}
	if e.Node == scenario.Last {
		e.Node = w.last
	}
	if w.scenario.SiteIndex(e.Node) >= 0 {
		events, err := w.topology.Expand(e)
		if err != nil {
			panic(err)
		}
		for _, e := range events {
			w.Apply(e)
		}
		w.last = e.Node
		return
	}
	m := w.resolve(e.Node)
	e.Node, w.last = m.ID, m.ID
	switch e.Do {
	case scenario.DoKill:
		w.Kill(m, true)
		return
	case scenario.DoStart:
		w.Start(m, e.Disk)
		return
	case scenario.DoPause:
		m.paused = true
	case scenario.DoReaddress:
		m.generation++
	case scenario.DoClock:
		m.wallOffset = e.Offset
	}
	w.change(e)
}

// change puts an event in the topology, and plans its sequel.
func (w *World) change(e scenario.Event) {
	w.logf("%v", e)
	if err := w.topology.Apply(e); err != nil {
		panic(err)
	}
	w.network.model.Set(w.topology)
	w.noteIslands()
	if e.Do == scenario.DoLink || e.Do == scenario.DoSwap {
		w.noteDetour()
	}
	sequel, ok := e.Sequel()
	if !ok {
		return
	}
	var paused *process
	if e.Do == scenario.DoPause {
		paused = w.Machine(e.Node).process
	}
	w.After(sequel.At-e.At, func() {
		if paused == nil {
			w.change(sequel)
		} else if m := w.Machine(e.Node); m.process == paused {
			m.resume()
		}
	})
}

func (w *World) noteIslands() {
	w.noteCrossed()
	islands, changes := w.network.islands(), w.record.Changes
	w.noteBreaks(islands)
	if n := len(changes); n > 0 && changes[n-1].At == w.now {
		changes[n-1].Islands = islands
	} else if n == 0 || !slices.Equal(changes[n-1].Islands, islands) {
		w.record.Changes = append(changes, check.Change{At: w.now, Islands: islands})
	}
}

// resolve finds the node that a name in an event stands for.
func (w *World) resolve(name string) *Machine {
	role, site, isRole := scenario.Role(name)
	if !isRole {
		return w.Machine(name)
	}
	islands := w.network.islands()
	size := map[int]int{}
	for _, island := range islands {
		size[island]++
	}
	var leader *Machine
	for _, m := range w.machines {
		if !m.Running() || site != "" && islands[m.index] != islands[w.scenario.NodeIndex(scenario.NodeID(site, 0))] {
			continue
		}
		status := m.Node.Status()
		if (role == scenario.Host && status.Host == m.ID || role == scenario.Standby && status.Standby == m.ID) &&
			(leader == nil || size[islands[m.index]] > size[islands[leader.index]]) {
			leader = m
		}
	}
	if leader == nil {
		panic(fmt.Sprintf("no node is %s:%s", name, w.Describe()))
	}
	return leader
}

// Kill ends a node's process. With a loss of power, its disk keeps only what
// was synced and a random part of the rest.
func (w *World) Kill(m *Machine, powerLoss bool) {
	if w.topology.State(m.index) == topology.Down {
		return
	}
	if m.Node != nil {
		m.heldAtDeath, m.copyAtDeath = m.holds(), m.Node.Copy()
	}
	m.Node, m.process = nil, nil
	if powerLoss {
		m.Disk, m.bootID = m.Disk.Crash(), ""
	} else {
		m.Disk = m.Disk.Kill()
	}
	w.dropClients(m)
	w.change(scenario.Event{Do: scenario.DoKill, Node: m.ID})
}

// Start starts a node that is down.
func (w *World) Start(m *Machine, disk scenario.Disk) {
	if disk == scenario.DiskEmpty || disk == scenario.DiskOld {
		m.noteDiskLost()
	}
	switch disk {
	case scenario.DiskEmpty:
		m.Disk = memfs.New(w.rand.Uint64())
	case scenario.DiskOld:
		if m.Disk = m.oldDisk.Clone(); m.oldDisk.Birth != 0 {
			m.Disk.Birth = uint64(w.now)
		}
	}
	lost := m.damaged || disk == scenario.DiskEmpty || disk == scenario.DiskOld
	m.damaged = false
	w.record.Starts = append(w.record.Starts, check.Start{At: w.now, Node: m.index, DiskLost: lost})
	w.change(scenario.Event{Do: scenario.DoStart, Node: m.ID, Disk: disk})
	m.boot()
}

// Damage flips a bit in one file of a node that is down, or cuts the file short.
func (w *World) Damage(m *Machine) {
	names, _ := m.Disk.List()
	names = slices.DeleteFunc(names, func(name string) bool { return len(m.Disk.Bytes(name)) == 0 })
	if len(names) == 0 {
		return
	}
	m.noteDiskLost()
	name := pick(w.rand, names...)
	// Most of a log is unused room, so aim within what was written.
	unused := "\x00"
	if strings.HasPrefix(name, "log-") {
		unused += disk.Filler
	}
	size := max(1, len(strings.TrimRight(string(m.Disk.Bytes(name)), unused)))
	at, err := w.aim(name, m.Disk.Bytes(name), size), error(nil)
	if w.oneIn(2) {
		w.logf("flip a bit at %d of %s's %s", at, m.ID, name)
		err = m.Disk.FlipBit(name, uint64(8*at+w.rand.IntN(8)))
	} else {
		w.logf("cut %s's %s to %d", m.ID, name, at)
		err = m.Disk.Truncate(name, int64(at))
	}
	if err != nil {
		panic(err)
	}
	m.damaged = true
}

// Cut stops, or lets pass again, the packets from one node to another.
func (w *World) Cut(from, to *Machine, cut bool) {
	w.logf("cut %s to %s: %v", from.ID, to.ID, cut)
	if pair := [2]int{from.index, to.index}; cut {
		w.network.cuts[pair] = true
	} else {
		delete(w.network.cuts, pair)
	}
	w.noteIslands()
	if cut {
		w.noteDetour()
	}
}

// noteDetour unsettles the islands if a fault has cut every link in use between
// two parts of one, which only an unused path now joins. Until they find it, the
// parts cannot tell that from a split.
func (w *World) noteDetour() {
	linked := func(a, b int) bool { return slices.Contains(w.machines[a].Node.Neighbours(), w.machines[b].ID) }
	islands := w.network.islands()
	before := components(islands, linked)
	after := components(islands, func(a, b int) bool { return linked(a, b) && w.network.joined(a, b) })
	for a := range islands {
		for b := range a {
			if islands[a] == islands[b] && before[a] == before[b] && after[a] != after[b] {
				w.detours = append(w.detours, w.now)
				return
			}
		}
	}
}

// swapAmongFaults is for storms. A swap to or from a satellite stops writes for a second or two, so it starts the count of a wait anew.
func (w *World) swapAmongFaults(from, to string, gap time.Duration) {
	const longTrip = 500 * time.Millisecond
	w.Apply(scenario.Event{Do: scenario.DoSwap, From: from, To: to, Gap: gap})
	if slices.ContainsFunc(w.scenario.Links, func(l scenario.Link) bool { return l.RTT >= longTrip && (l.Name == from || l.Name == to) }) {
		w.record.Hindered = append(w.record.Hindered, check.Span{From: w.now, To: w.now + time.Nanosecond})
	}
}

// A DiskFault is a way for a disk to stop working for a while.
type DiskFault string

// The disk faults.
const (
	DiskFull      DiskFault = "full"
	DiskHangs     DiskFault = "hangs"
	DiskFailsSync DiskFault = "fails syncs"
	// DiskSlow runs its jobs only once in each slowSync, so it still counts as working.
	DiskSlow DiskFault = "is slow"
	// DiskNearlyFull has room for small writes.
	DiskNearlyFull DiskFault = "is nearly full"

	slowSync = 800 * time.Millisecond
)

// BreakDisk makes a node's disk misbehave for d, or until the node dies.
func (w *World) BreakDisk(m *Machine, fault DiskFault, d time.Duration) {
	w.logf("%s's disk %s for %v", m.ID, fault, d)
	disk := m.Disk
	switch fault {
	case DiskFull:
		disk.SetCapacity(1)
		disk.FailWrites(true) // as on a copy-on-write file system, where reserved room is no help
	case DiskHangs:
		m.hungUntil = w.now + d
	case DiskFailsSync:
		disk.FailSyncs(true)
	case DiskSlow:
		for at := time.Duration(0); at < d; at += slowSync + time.Microsecond {
			w.After(at, func() { m.hungUntil = max(m.hungUntil, w.now+min(slowSync, d-at)) })
		}
	case DiskNearlyFull:
		disk.SetCapacity(disk.Used() + 24<<10)
	}
	w.After(d, func() {
		disk.SetCapacity(0)
		disk.FailWrites(false)
		disk.FailSyncs(false)
	})
	// The node's own clients cannot be served meanwhile, nor its partner in an island of two.
	w.record.Hindered = append(w.record.Hindered, check.Span{From: w.now, To: w.now + d + time.Second})
}

// Mend ends every fault: all links work, and all nodes run.
func (w *World) Mend() {
	w.Apply(scenario.Event{Do: scenario.DoHeal})
	for _, l := range w.scenario.Links {
		w.Apply(scenario.Event{Do: scenario.DoLink, Name: l.Name, Up: new(true), OneWay: scenario.None, Loss: new(l.Loss)})
	}
	clear(w.network.cuts)
	w.noteIslands()
	for _, m := range w.machines {
		m.Disk.CrashAt(0)
		if w.topology.State(m.index) == topology.Down {
			w.Start(m, scenario.DiskKept)
		}
	}
}

// Crowd delays a site's packets for d, by an amount that wanders up to most, as
// a router or a hypervisor that is short of processor time does.
func (w *World) Crowd(site string, most, d time.Duration) {
	end, index := w.now+d, w.scenario.SiteIndex(site)
	var lag, goal time.Duration
	var tick func()
	tick = func() {
		if w.oneIn(200) {
			goal = w.upTo(most)
		}
		// It falls no faster than time passes, so packets keep their order.
		lag += min(max(goal-lag, -time.Millisecond), 2*time.Millisecond)
		if w.now < end {
			w.After(time.Millisecond, tick)
		} else {
			lag = 0
		}
		for _, m := range w.machines {
			if m.spec.Site == index {
				m.lag = lag
			}
		}
	}
	tick()
}

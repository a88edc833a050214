package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"atoll/internal/api/watch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/glob"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

const (
	observeEvery = 20 * time.Millisecond
	// watchLag is how long a watcher that is not told of trouble may lack what a read on its node has shown.
	watchLag = 2 * time.Second
)

// versions holds a version for each key.
type versions map[string]string

// An observer scans and watches the clients' keys in one process, and fails the run on a broken promise.
type observer struct {
	*Machine
	process *process
	hub     *watch.Hub
	tally   *observed

	shown       versions // the latest, by any means
	quick, slow mirror
	owed        []sighting // to the quick mirror
	scanning    bool
	scanFrom    []byte

	subscriber *watch.Watcher
	scanned    map[string]sighting      // each key's last, since the subscription
	changed    map[string]time.Duration // a key is known to have changed after this
	noticed    map[string]time.Duration
}

// observed counts what the observers of a test have seen, so that it cannot pass idly.
type observed struct{ pages, values, ends, owed, notices int }

type sighting struct {
	at           time.Duration
	key, version string
}

// A mirror is what an app knows from one watch.
type mirror struct {
	*watch.Watcher
	before, versions versions // before is what the node had shown at its start
	values           map[string]string
	synced           bool
}

func (o *observer) Now() time.Duration      { return o.Clock() }
func (o *observer) Seen() frontier.Frontier { return o.Node.Seen() }
func (o *observer) Read(r *cache.Read)      { o.inLoop(o.process, func() { o.Node.Read(o.Clock(), r) }) }

// observe keeps an observer in each process of m, and returns a way to get the present one.
func observe(m *Machine, tally *observed) func() *observer {
	o := new(observer)
	var look func()
	look = func() {
		if m.Running() && o.process != m.process {
			o = newObserver(m, tally)
		}
		if m.Running() {
			o.look()
		} else {
			o.owed = nil
		}
		m.w.After(observeEvery, look)
	}
	look()
	return func() *observer { return o }
}

func newObserver(m *Machine, tally *observed) *observer {
	o := &observer{Machine: m, process: m.process, tally: tally, shown: versions{},
		scanned: map[string]sighting{}, changed: map[string]time.Duration{}, noticed: map[string]time.Duration{}}
	o.hub = watch.NewHub(o, func(d time.Duration, do func()) {
		m.w.After(d+d/64, func() { o.inLoop(o.process, do) }) // a boot clock may run slow
	}, 8<<10)
	o.subscriber = o.hub.Notices(func() {})
	o.subscriber.Want(glob.NewSet("key:*1", "key:2*"))
	return o
}

func (o *observer) look() {
	o.follow(&o.quick)
	if o.w.oneIn(50) || o.w.quiet {
		o.follow(&o.slow)
	}
	for len(o.owed) > 0 && o.owed[0].at < o.w.now-watchLag {
		if s := o.owed[0]; o.quick.versions[s.key] < s.version && o.quick.before[s.key] < s.version {
			o.w.failf("%s: a scan showed %s at %s at %v, and a watcher has heard nothing", o.ID, s.key, s.version, s.at)
		}
		o.owed, o.tally.owed = o.owed[1:], o.tally.owed+1
	}
	for u := o.subscriber.Next(); u != nil; u = o.subscriber.Next() {
		o.noticed[string(u.Key)] = o.w.now
	}
	if !o.scanning && o.w.oneIn(4) {
		o.scan()
	}
}

// follow reads a mirror's updates, and starts its watch again if that has ended.
func (o *observer) follow(m *mirror) {
	if m.Watcher == nil {
		*m = mirror{Watcher: o.hub.Values("key:", nil, func() {}), before: maps.Clone(o.shown), versions: versions{}, values: map[string]string{}}
	}
	for u := m.Next(); u != nil; u = m.Next() {
		switch key := string(u.Key); u.Kind {
		case watch.Changed:
			if u.Version < max(m.versions[key], m.before[key]) {
				o.w.failf("%s: a watch of %s went back to %s", o.ID, key, u.Version)
			}
			m.versions[key], o.shown[key] = u.Version, max(o.shown[key], u.Version)
			if m.values[key] = string(u.Value); u.Event == record.WasDeleted {
				delete(m.values, key)
			}
			o.tally.values++
		case watch.Synced:
			m.synced = true
		case watch.Stale:
			m.Close()
			if m.Watcher, m.synced = nil, false; m == &o.quick {
				o.owed = nil
			}
			o.tally.ends++
			return
		}
	}
}

// scan reads the next page, which must have all that the node has shown in its range.
func (o *observer) scan() {
	began, before, from, subscribed := o.w.now, maps.Clone(o.shown), o.scanFrom, o.subscriber.InForce()
	o.scanning = true
	q := &store.Query{Listing: store.Keys, Match: glob.NewSet("key:*"), Limit: 1 + o.w.rand.IntN(o.w.Keys), From: from}
	o.Read(&cache.Read{Query: q, Deadline: o.Clock() + commandLimit, Done: func(a cache.Answer) {
		if o.scanning = false; a.Refusal.Given() {
			return
		}
		got := versions{}
		for _, e := range a.Page.Entries {
			s := sighting{began, string(e.Key), e.State.Version()}
			got[s.key], o.shown[s.key] = s.version, max(o.shown[s.key], s.version)
			if last, ok := o.scanned[s.key]; ok && last.version != s.version {
				o.changed[s.key] = last.at
			}
			if subscribed {
				o.scanned[s.key] = s
			}
			// A watch does not give the keys that were deleted before it.
			if o.quick.synced && (e.Event != record.WasDeleted || o.quick.versions[s.key] != "") {
				o.owed = append(o.owed, sighting{o.w.now, s.key, s.version})
			}
		}
		for key, version := range before {
			if key >= string(from) && (!a.Page.More || key < string(a.Page.Next)) && got[key] < version {
				o.w.failf("%s: a scan gave %s at %q after %s", o.ID, key, got[key], version)
			}
		}
		o.scanFrom = a.Page.Next
		o.tally.pages++
	}})
}

// verify compares the watchers with the node's keys, once writes have stopped.
func (o *observer) verify(t *testing.T) {
	want := map[string]string{}
	for i := range uint32(o.w.Keys) {
		key := keyName(i)
		a := o.w.Inspect(o.Machine, []byte(key))
		if a.Refusal.Given() {
			t.Fatalf("%s refuses reads: %s", o.ID, a.Refusal)
		}
		if a.Infos[0].Exists {
			want[key] = string(a.Infos[0].Value)
		}
		if at, ok := o.changed[key]; ok && glob.NewSet("key:*1", "key:2*").Match([]byte(key)) {
			if o.tally.notices++; o.noticed[key] < at {
				t.Errorf("%s: %s changed after %v, and its last notice came at %v", o.ID, key, at, o.noticed[key])
			}
		}
	}
	for name, m := range map[string]mirror{"quick": o.quick, "slow": o.slow} {
		if !m.synced || !maps.Equal(m.values, want) {
			t.Errorf("%s: the %s watcher (synced: %v) has %d keys that differ from the node's %d", o.ID, name, m.synced, len(m.values), len(want))
		}
	}
}

// observed runs script with an observer on every node, and then checks them all.
func (b bench) observed(script func()) (tally observed) {
	var observers []func() *observer
	for _, m := range b.machines {
		observers = append(observers, observe(m, &tally))
	}
	script()
	b.Quiet()
	since := b.now
	b.RunUntil(mergeLimit, func() bool {
		if !b.identical() {
			since = b.now
		}
		return b.now-since >= 3*time.Second
	})
	for _, present := range observers {
		present().verify(b.t)
	}
	if tally.pages == 0 || tally.values == 0 {
		b.t.Errorf("the observers saw too little: %+v", tally)
	}
	return tally
}

func TestScansAndWatchesInAStorm(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/5); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			sc, o := randomMesh(r, seed), Defaults()
			o.Keys, o.CacheBytes, o.Log = pick(r, 12, 40, 120), pick(r, 0, 0, 4<<10), logWriter()
			o.Think = time.Duration(len(sc.Nodes())) * 15 * time.Millisecond
			for i := range sc.Nodes() {
				o.Roles = append(o.Roles, pick(r, cache.RoleAuto, cache.RoleCache))
				if i == sc.Founder() {
					o.Roles[i] = cache.RoleAuto
				}
			}
			w, err := New(sc, seed, o)
			if err != nil {
				t.Fatal(err)
			}
			bench{w, t}.observed(func() {
				s := storm{World: w}
				for end := w.now + sc.Duration; w.now < end; w.Run(w.around(1500 * time.Millisecond)) {
					pick(r, s.split, s.split, s.isolate, s.crash, s.crashLeaders, s.pause, s.swap)()
				}
				s.over = true
				w.Run(s.busyUntil - w.now)
				w.Mend()
				w.Run(3 * time.Second)
			})
			for _, fault := range slices.Compact(w.faults) {
				t.Error(fault)
			}
		})
	}
}

func TestAWatchOutlivesItsKeeperItsHostAndAMerge(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		tally := b.observed(func() {
			for _, event := range []string{"{do: kill, node: b-0}", "{do: start, node: last, disk: kept}", "{do: kill, node: host}",
				"{do: start, node: last, disk: kept}", "{do: split, sides: [[a], [b]]}", "{do: heal}"} {
				b.Run(3 * time.Second)
				b.Do(event)
			}
			b.Run(3 * time.Second)
		})
		if tally.ends > 4 || tally.owed == 0 || tally.notices == 0 { // a restarted node may refuse its two at first
			b.t.Errorf("the observers saw %+v", tally)
		}
	})
}

func TestACacheThatStraysStillListsWhatItHasShown(t *testing.T) {
	onSeeds(t, largeSites, Defaults(), func(b bench) {
		list := func(listing store.Listing) (answer cache.Answer) {
			done := false
			b.Machine("a-7").Read(&cache.Read{Query: &store.Query{Listing: listing, Match: glob.NewSet("bed:*"), Limit: 10},
				Done: func(a cache.Answer) { answer, done = a, true }})
			b.RunUntil(2*commandLimit, func() bool { return done })
			return answer
		}
		b.set("a-0", "bed:2", "everywhere")
		b.awaitValues("bed:2", "everywhere")
		b.Do("{do: split, sides: [[a], [b]]}")
		b.Run(time.Second)
		b.set("a-7", "bed:1", "only in a")
		b.Do("{do: split, sides: [[b, a-7], [rest]]}")
		b.Run(3 * time.Second)
		if a := list(store.Keys); a.Refusal.Given() || len(a.Page.Entries) != 2 || string(a.Page.Entries[0].Key) != "bed:1" {
			b.t.Errorf("a scan gave %+v", a)
		}
		if a := list(store.Count); a.Refusal.Code != refusal.BelowFloor {
			b.t.Errorf("a count gave %+v", a)
		}
		b.Do("{do: heal}")
		b.awaitValues("bed:1", "only in a")
		if a := list(store.Count); a.Refusal.Given() || a.Page.Count < 2 {
			b.t.Errorf("after the merge, a count gave %+v", a)
		}
	})
}

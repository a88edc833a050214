package member

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/data/record"
	"atoll/internal/data/secret"
	"atoll/internal/data/users"
	"atoll/internal/data/wire"
	"atoll/internal/island/election"
	"atoll/internal/island/fresh"
	"atoll/internal/island/stock"
	"atoll/internal/mesh/view"
	"atoll/internal/role/cache"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

const (
	// Version 1 has only the mesh time and the wall time of the clock. Version 2 lacks its past, its boot and the bequest,
	// version 3 the partial epoch, version 4 the discarded records, version 5 the returns, and version 6 the lost and dropped records.
	// Up to version 7, an epoch is only its number, and there is no feature level or user.
	// Since version 9 the peers come first, where no other field moves them, so a save need not write them again.
	metaVersion = 9
	// lastOfFormat4 is the last version that went with a horizon by time.
	lastOfFormat4 = 2
	// noOldLists is in the place of a holder's bystanders and the names for tokens, with which release 0.5.0 ended. It never wrote both empty.
	noOldLists = "\x00\x00"
	// A new peer is saved within saveGap. The clock is checked against the wall
	// that often, and saved every fresh.SaveEvery even if they agree.
	saveGap = time.Second
)

// meta is what a node remembers across restarts, besides its data.
type meta struct {
	election.Record
	followed  epoch.Epoch // the last, which is the highest
	clock     fresh.Saved
	lead      savedLead
	settings  []fresh.Reading // see droppedClock
	stamping  []byte          // see reordering
	peers     []byte
	ages      []byte // of other folders
	level     level.Saved
	users     *users.Table      // may be nil
	debt      frontier.Frontier // what has been due, and has yet to come
	bequest   cache.Bequest
	partial   *epoch.Partial    // of the last epoch followed
	discarded frontier.Frontier // of a standby's tail; see dropped.go
	dropped   []epoch.Dropped   // the last followed epoch's list
	returns   []byte            // see encodeReturns
	lost      frontier.Frontier // see fresh.Barrier.Lost

	bystanders []stock.Bystander
	handedOn   frontier.Frontier // see present.Position
	unmet      []string          // see reclaim.Contacts

	unshared unshared

	neverAgreed bool // see wallWatch
	company     company
	fallback    fallback

	ran        time.Duration // in all its runs
	milestones []milestone
	upgrade    record.Upgrade // until the horizon has it

	// addresses are where it last started. moves counts its starts on none of the last ones.
	addresses []string
	moves     uint16
}

func (m meta) encode() []byte {
	b := wire.AppendBool(wire.AppendBool(wire.AppendBytes([]byte{metaVersion}, m.peers), m.Member), m.Joined)
	b = wire.AppendInt(wire.AppendFixed(b, math.Float64bits(m.Flaps)), m.FlapsAt)
	b = m.bequest.Append(m.clock.Append(m.followed.Append(b)))
	b = wire.AppendList(wire.AppendInt(b, int64(m.ran)), m.milestones, milestone.append)
	b = wire.AppendList(wire.AppendUint(b, uint64(m.moves)), m.addresses, func(addr string, b []byte) []byte { return wire.AppendBytes(b, addr) })
	b = m.lost.Append(wire.AppendBytes(m.discarded.Append(m.partial.Append(m.debt.Append(b))), m.returns))
	b = wire.AppendList(b, m.dropped, epoch.Dropped.Append)
	b = cmp.Or(m.users, new(users.Table)).Append(wire.AppendBytes(b, []byte(m.level)))
	b = m.upgrade.Append(b)
	b = m.handedOn.Append(wire.AppendList(m.lead.append(b), m.settings, fresh.Reading.Append))
	b = m.fallback.append(wire.AppendBool(wire.AppendTexts(append(b, noOldLists...), m.unmet), m.neverAgreed))
	b = m.company.append(wire.AppendBytes(wire.AppendList(b, m.bystanders, stock.Bystander.Append), m.ages))
	return m.unshared.append(wire.AppendBytes(b, m.stamping))
}

func parseMeta(data []byte) (meta, error) {
	if len(data) == 0 {
		return meta{}, nil
	}
	r := wire.NewReader(data)
	version := r.Byte()
	if version < 1 || version > metaVersion {
		return meta{}, fmt.Errorf("the node's saved state has format version %d, and this program reads 1 to %d", version, metaVersion)
	}
	readEpoch := epoch.Read
	if version < 8 {
		readEpoch = func(r *wire.Reader) epoch.Epoch { return epoch.Epoch{Number: r.Uint()} }
	}
	var peers []byte
	if version > 8 {
		peers = r.Bytes()
	}
	m := meta{Record: election.Record{Member: r.Bool(), Joined: r.Bool(), Flaps: math.Float64frombits(r.Fixed()), FlapsAt: r.Int()}, followed: readEpoch(r)}
	switch version {
	case 1:
		m.clock.Time = r.Int()
		m.clock.WallError = r.Int() - m.clock.Time
	case 2:
		m.clock = fresh.Saved{Reading: fresh.ReadWithoutPast(r), WallError: r.Int()}
	default:
		m.clock, m.bequest = fresh.ReadSaved(r), cache.ReadBequest(r)
	}
	if version > 1 {
		m.ran, m.milestones = time.Duration(r.Int()), wire.ReadList(r, readMilestone)
		m.moves, m.addresses = uint16(r.Uint()), wire.ReadList(r, (*wire.Reader).Text)
		m.debt = frontier.Read(r)
	}
	if version > 3 {
		m.partial = epoch.ReadPartial(r)
	}
	if version > 4 {
		m.discarded = frontier.Read(r)
	}
	if version > 5 {
		m.returns = r.Bytes()
	}
	if version > 6 {
		m.lost, m.dropped = frontier.Read(r), wire.ReadList(r, func(r *wire.Reader) epoch.Dropped {
			return epoch.Dropped{Epoch: readEpoch(r), Standby: r.Text(), Records: frontier.Read(r)}
		})
	}
	if version > 7 {
		m.level, m.users = r.Bytes(), users.ReadTable(r)
	}
	if m.peers = peers; version <= 8 {
		m.peers = r.Bytes()
	}
	if version > lastOfFormat4 && r.Len() > 0 {
		m.upgrade = record.Upgrade{Held: frontier.Read(r), Stamp: r.Int()}
	}
	if version > 7 && r.Len() > 0 {
		m.lead = readSavedLead(r)
	}
	if version > 7 && r.Len() > 0 {
		m.settings = wire.ReadList(r, fresh.ReadReading)
	}
	if version > 7 && r.Len() > 0 {
		m.handedOn = frontier.Read(r)
		if rest, ok := bytes.CutPrefix(r.Rest(), []byte(noOldLists)); ok {
			r = wire.NewReader(rest)
			m.unmet, m.neverAgreed, m.fallback = r.Texts(), r.Bool(), readFallback(r)
			m.bystanders, m.ages, m.company, m.stamping = wire.ReadList(r, stock.ReadBystander), r.Bytes(), readCompany(r), r.Bytes()
			m.unshared = readUnshared(r)
		}
	}
	if err := r.Done(); err != nil {
		return meta{}, fmt.Errorf("the node's saved state: %w", err)
	}
	return m, nil
}

// metaOfCopy keeps a copied folder from answering for its original, which may have gone on to save more.
func (n *Node) metaOfCopy(data []byte) []byte {
	n.returns.copied = true
	m, err := parseMeta(data)
	if err != nil || len(m.peers) == 0 || data[0] < 8 {
		return data
	}
	m.peers, m.unmet = view.PeersOfCopy(m.peers, n.cfg.ID, n.rand.Uint64()), nil
	return m.encode()
}

// resumedPartial says which keys the node's island wrote with no keeper. A damaged copy may have lost their last values.
func (n *Node) resumedPartial() *epoch.Partial {
	if n.replica.Damaged() {
		return nil
	}
	return n.meta.partial
}

// timekeeping is what a node knows of time, besides the mesh clock.
type timekeeping struct {
	wallWatch wallWatch
	ageing    ageing
}

// resumeClock goes on from the meta file.
func (n *Node) resumeClock(now time.Duration) {
	n.clock = fresh.NewClock(now, n.meta.clock, n.env.Wall)
	n.clock.Resume(now, n.meta.clock, n.env.Boot)
	n.expiry.droppedClock = droppedClock{resumed: n.meta.lead, settings: n.meta.clock.AddTo(n.meta.settings)}
	n.wallWatch.neverAgreed = n.meta.neverAgreed || n.meta.clock.Time == 0
	n.resumeReordering()
	n.meta.noteUpgrade(n.replica)
	n.ageing = ageing{startedAt: now - n.meta.ran, milestones: slices.Clone(n.meta.milestones), seen: map[string]bool{}}
}

// notePlace counts a move, which tells a copied folder from its original. The next save keeps it.
func (n *Node) notePlace() {
	var here []string
	for _, addr := range n.cfg.Addresses {
		here = append(here, addr.String())
	}
	if m := &n.meta; len(here) > 0 {
		if len(m.addresses) > 0 && m.moves < math.MaxUint16 && !slices.ContainsFunc(here, func(addr string) bool { return slices.Contains(m.addresses, addr) }) {
			m.moves++
		}
		m.addresses = here
	}
	n.mesh.SetMoves(n.meta.moves)
	age := n.folderAge()
	if n.replica.Damaged() { // it knows that it has lost records, and answers for none
		age.Records = math.MaxUint64
	}
	n.mesh.AnnounceAge(age)
}

// folderAge is true of the disk while MetaSaved holds.
func (n *Node) folderAge() view.Age {
	return view.Age{Ran: n.meta.ran, Records: uint64(n.replica.Held().Len())}
}

// MeshID marks the folders of a secret's mesh. A change of secret keeps it.
func MeshID(meshSecret []byte) string { return secret.Folders(meshSecret) }

// Found starts a new mesh in an empty folder. It is done once, on one node:
// every other node is empty until it has caught up with a host. The mesh
// clock starts with the first epoch, when there is a second wall clock to ask.
func Found(fs disk.FS, id string, meshSecret []byte) error {
	return FoundAs(level.This, fs, id, meshSecret)
}

// FoundAs is Found as another release would do it.
func FoundAs(release level.Release, fs disk.FS, id string, meshSecret []byte) error {
	if id == "" {
		return errors.New("a node needs an ID")
	}
	m := meta{Record: election.Record{Member: true, Joined: true}, level: level.Founded(release)}
	return replica.Found(fs, MeshID(meshSecret), id, m.encode())
}

// saveMeta saves a new standing, epoch or clock at once, as it does a host's or standby's new peers, and the rest now and then.
func (n *Node) saveMeta(now time.Duration) {
	if now >= n.ageing.tellAt && n.replica.MetaSaved() {
		n.ageing.tellAt = now + saveGap
		n.mesh.TellAge(n.folderAge())
	}
	m := n.meta
	m.Record = n.savedStanding()
	if e := n.elector.Following().Epoch; !e.None() {
		m.followed = e
	}
	m.partial = n.elector.Partial()
	changed := m.Record != n.meta.Record || m.followed != n.meta.followed || m.partial != n.meta.partial || !n.clock.Read(now).SameClock(m.clock.Reading)
	m.dropped, changed = n.elector.Dropped(), changed || !slices.EqualFunc(n.elector.Dropped(), n.meta.dropped, epoch.Dropped.Equal)
	m.discarded, changed = n.discarded, changed || !slices.Equal(n.discarded, n.meta.discarded)
	m.lost, changed = n.barrier.Lost(), changed || !slices.Equal(n.barrier.Lost(), n.meta.lost)
	// A newcomer may soon host an island, so a roll must count it even after all who met it have crashed.
	changed = changed || (n.duty != nil || n.retiring || len(n.newcomers.waiting) > 0 || n.deposits.press()) && n.mesh.PeerChanges() != n.peerChanges
	changed = changed || n.hasLostCompany() || n.levels.presses() || n.hasNewLender()
	m.users, changed = n.users.Table(), changed || n.users.Table() != n.meta.users
	changed = changed || !slices.Equal(n.contacts.Unmet(), n.meta.unmet)
	if !changed && now < n.metaCheckAt && !n.wallWatch.hasNews(n.view) {
		return
	}
	n.metaCheckAt = now + saveGap
	n.watchWall(now)
	m.neverAgreed = n.wallWatch.neverAgreed
	// A guess is never saved, or a wrong wall clock would pass for the mesh's time at the next start.
	if n.clock.Running() {
		m.clock = fresh.Saved{Reading: n.clock.Estimate(now), WallError: n.clock.WallError(now), Boot: n.env.Boot, At: now}
	}
	m.ran = max(m.ran, now-n.ageing.startedAt)
	// A cache's debt grows with every write. It matters if the cache starts among other keepers, which takes
	// an absent node. It is then saved before it falls due, so that a crash forgets none of it.
	debt, ahead := n.barrier.Due(), !m.Joined && n.view.Absent > 0
	if ahead {
		debt = n.barrier.DueSoon()
	}
	m.debt = debt.Minus(n.replica.Held()).Minus(n.barrier.Void())
	m.bequest, m.returns, m.lead = n.bequest(now), n.encodeReturns(), n.expiry.droppedClock.save()
	if n.view.Absent == 0 && n.elector.Open() && now-n.followedAt >= steadyEpoch {
		m.handedOn = nil
	}
	m.settings = n.expiry.droppedClock.settings
	changed = changed || (m.Joined || ahead) && !slices.Equal(m.debt, n.meta.debt) ||
		!slices.Equal(m.bequest.Records, n.meta.bequest.Records) || !slices.Equal(m.returns, n.meta.returns)
	if n.holder.InUse() {
		m.bystanders, changed = n.holder.Bystanders, changed || !slices.Equal(n.holder.Bystanders, n.meta.bystanders)
	}
	m.fallback, m.company = n.nextFallback(now), n.nextCompany()
	changed = n.keepUnshared(&m) || changed
	changed = n.keepStamping(&m) || changed || !m.company.equal(n.meta.company)
	changed = changed || !m.fallback.equal(n.meta.fallback) || n.levels.Changes() != n.levels.saved || m.lead.lostTo != n.meta.lead.lostTo
	if changed || n.mesh.HasLastAges() || n.mesh.PeerChanges() != n.peerChanges || m.ran-n.meta.ran >= fresh.SaveEvery || !nearby(m.clock.WallError, n.meta.clock.WallError, time.Second) {
		m.milestones = slices.Clone(n.ageing.milestones)
		m.peers, n.peerChanges = n.mesh.SavePeers()
		m.ages = n.mesh.SaveAges()
		m.level, n.levels.saved = n.levels.Save()
		unmet := n.meta.unmet
		if len(n.contacts.Unmet()) > 0 {
			n.awaited() // a lost folder and the doubt that it brings are saved together
		}
		m.unmet = n.contacts.Unmet()
		n.meta = m
		n.publishNames()
		n.replica.SaveMeta(m.encode())
		n.noteNames()
		n.noteUnmet(unmet)
		n.noteLevelSaved()
	}
}

// Forget marks an absent node as retired, as view.Mesh.Forget does, and starts
// to save that. MetaSaved says when it would outlast a crash.
func (n *Node) Forget(now time.Duration, id string, lost bool) (bool, error) {
	changed, err := n.mesh.Forget(id, lost)
	n.role.Stir()
	n.metaCheckAt = now
	n.saveMeta(now)
	return changed, err
}

// MetaSaved reports whether all that the node has begun to save, apart from its data, is durable.
func (n *Node) MetaSaved() bool { return n.replica.MetaSaved() }

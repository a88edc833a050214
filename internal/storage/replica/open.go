package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"atoll/internal/storage/disk"
)

// ErrHoldsData is returned by Found for a folder that a node has used.
var ErrHoldsData = errors.New("the folder already holds a node's data")

// Found makes a new folder for a node, with this meta.
func Found(fs disk.FS, mesh, node string, meta []byte) error {
	folder := disk.Folder{FS: fs, Mesh: mesh, Node: node}
	files, err := folder.Files()
	if err != nil {
		return err
	}
	if len(files) > 0 {
		return ErrHoldsData
	}
	return folder.WriteMeta(ledger{}.encode(meta))
}

// Open replays a folder, and blocks meanwhile. An empty folder becomes this
// node's; one that holds data needs no free space. Damage is no error: see
// Damaged. A folder that is not for this node gives disk.ErrOtherMesh,
// disk.ErrOtherNode, disk.ErrVersion or ErrTooLarge, and is left as it was.
func Open(cfg Config) (*Replica, error) {
	if cfg.Pacer == nil {
		cfg.Pacer = new(unpaced)
	}
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	if cfg.CheckpointBytes <= 0 {
		cfg.CheckpointBytes = DefaultCheckpointBytes
	}
	r := &Replica{cfg: cfg, folder: disk.Folder{FS: cfg.FS, Mesh: cfg.Mesh, Node: cfg.Node, Inventory: new(disk.Inventory)}}
	r.SetBudget(Unlimited)
	for i := range r.lanes {
		r.lanes[i] = new(lane)
	}
	r.lanes[CheckpointLane].giveWay = func() { cfg.Pacer.GiveWay(CheckpointLane, never) }
	if err := r.open(); err != nil {
		return nil, fmt.Errorf("open the data folder: %w", err)
	}
	return r, nil
}

func (r *Replica) open() error {
	// A process that died may have left names, as well as bytes, that are
	// visible and not yet durable. FS.Open sees to the bytes.
	if err := r.cfg.FS.SyncDir(); err != nil {
		return err
	}
	files, err := r.folder.Files()
	if err != nil {
		return err
	}
	meta, metaLost, err := r.openMeta(files)
	if err != nil {
		return err
	}
	p, err := replayInBothOrders(replayPlan{folder: r.folder, ledger: r.files.ledger, files: r.files.ledger.current(files), maxBytes: r.cfg.MaxBytes,
		hasNotes: meta.Version >= firstWithReminders, keepsOrphans: r.cfg.KeepsOrphans && meta.Version >= firstWithReminders})
	if err != nil {
		return err
	}
	if metaLost != nil {
		p.faults, p.endLost = append(p.faults, metaLost), true
		if len(files) > len(files[disk.Meta])+len(files[disk.Spare]) { // else the folder would look new
			_ = r.folder.SetAside(disk.Name{Kind: disk.Meta}) // failing that, it is overwritten
			_ = r.folder.SetAside(disk.Name{Kind: disk.Spare})
		}
	}
	r.adopt(p, files)
	r.folder.RemoveDrafts()
	if f := r.files.ledger; f.rewriting && p.checkpoint == 0 { // other disks have all that they hold, and the next copy needs their room
		r.folder.RemoveHistories(0)
		_ = r.folder.RemoveParts(0)
	}
	f := &r.files
	for _, fault := range p.faults {
		r.cfg.Log.Error("the data folder is damaged; what is lost must come from peers", "cause", fault)
	}
	if len(p.faults) > 0 {
		// A repair ends the evidence, so the ledger's note of it goes first.
		p.assess(&f.ledger)
		f.metaVersion, f.guard = 1, 1
	} else {
		// Finish a sweep that a crash cut short; failing that, the next one will.
		first := max(p.checkpoint, f.ledger.firstLog)
		_ = r.folder.Sweep(first, f.ledger.firstParcel, r.history.first(first), nil)
		r.folder.RemoveHistories(r.history.next(0))
		_ = r.folder.RemoveParts(r.checkpoint.parts)
	}
	r.takeSalvage(p, meta.Version == oversizedHeads)
	if meta.Copied = meta.Copied || p.copied; meta.Copied {
		r.cfg.Log.Warn("the data folder is a copy, so it may be old; the node serves once it has caught up with a host, or has met every known node")
		if f.ledger.doubtEnd(); r.cfg.Copied != nil {
			f.meta = r.cfg.Copied(f.meta)
		}
	}
	if meta.Fault != nil {
		r.cfg.Log.Warn("one of the two meta files is bad, so the other is used; nothing is lost", "cause", meta.Fault)
	}
	if meta.Copied || meta.Alone {
		f.metaVersion = 1
	}
	if p.stoodIn != nil {
		r.cfg.Log.Warn("a stand-in names what the checkpoint shows of the lost records", "records", p.stoodIn)
	}
	f.ledger.rotten = false
	return r.folder.TakeInventory()
}

// openMeta reads the meta file, or writes it in an empty folder.
func (r *Replica) openMeta(files map[disk.Kind][]uint64) (meta disk.MetaFile, lost, err error) {
	if len(files) == 0 {
		return disk.MetaFile{Version: disk.Version}, nil, r.folder.WriteMeta(ledger{}.encode(nil))
	}
	if meta, err = r.folder.ReadMeta(); err == nil {
		r.files.ledger, r.files.meta, err = parseLedger(meta.Body)
	}
	if errors.Is(err, disk.ErrDamaged) {
		return meta, err, nil
	}
	if err == nil && r.cfg.CheckMeta != nil {
		err = r.cfg.CheckMeta(r.files.meta)
	}
	return meta, nil, err
}

func (r *Replica) adopt(p *replay, files map[disk.Kind][]uint64) {
	r.tail, r.last, r.accepted, r.unmarked = p.tail, p.last, p.held, true
	r.store.Store(p.store)
	r.history, r.files.replayed = p.history, p.precedent
	for _, number := range files[disk.History] {
		if len(p.faults) > 0 { // if it is of no more use, an operator may still want it
			p.bad = append(p.bad, disk.Name{Kind: disk.History, Number: number})
		}
	}
	r.held.set(p.held)
	r.seen.set(p.held)
	// A log of an earlier boot may have a torn end, so none is appended to.
	r.log.syncAt, r.log.unlisted = never, p.tail.records()
	r.log.file.next = max(after(slices.Concat(files[disk.Log], files[disk.Checkpoint])), p.ledger.firstLog)
	r.parcels.next = max(after(files[disk.Parcel]), p.ledger.firstParcel, p.unjoined)
	if p.unfinished() {
		r.log.unnoted = unnoted{orphans: p.guessed, joins: 1}
	}
	r.checkpoint = checkpointState{pile: p.pile, repair: len(p.faults) > 0, bad: p.bad, parts: len(p.parts.known), cramped: crampedState{inherited: p.inherited}}
	r.checkpoint.parcelBytes = p.parcelBytes
	r.setLimit(p.checkpoint, p.checkpointBytes)
}

// after is the first number above all of these.
func after(numbers []uint64) uint64 { return slices.Max(append(slices.Clip(numbers), 0)) + 1 }

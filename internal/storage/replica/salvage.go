package replica

import (
	"bytes"

	"atoll/internal/data/frontier"
	"atoll/internal/data/wire"
	"atoll/internal/storage/disk"
)

// Release 0.6.0 could log a batch with a key's head larger than it would read. Its next start took that for damage,
// left such batches out, and set the log aside. Their writes were saved, so a replay takes them from there.

// oversizedHeads is the format version of those logs.
const oversizedHeads = 8

type salvage struct {
	records frontier.Frontier
	sound   bool // the log has no real damage
}

// readSetAsideLog joins the batches that the checkpoint lacks. It comes before the later logs, as it did then.
func (p *replay) readSetAsideLog() error {
	number, version := p.folder.SetAsideLog()
	if version != oversizedHeads || number < p.ledger.firstLog || number >= p.checkpoint || len(p.faults) > 0 {
		return nil
	}
	proposed := map[frontier.Range][]byte{}
	err := p.folder.ReadSetAsideLog(number, func(e disk.Entry) error {
		if e.Note == disk.Committed {
			e = disk.Entry{Data: proposed[frontier.ReadRange(wire.NewReader(e.Data))]}
		}
		if e.Note != 0 || e.Data == nil {
			return nil
		}
		b, entries, err := p.parser.Parse(e.Data)
		switch {
		case err != nil || p.held.HasRange(b.Range):
		case e.Tail:
			proposed[b.Range] = bytes.Clone(e.Data)
		default:
			p.store.Join(entries)
			p.held, p.salvaged.records = p.held.Add(b.Range), p.salvaged.records.Add(b.Range)
			p.store.Holds(p.held)
		}
		return err
	})
	p.salvaged.sound = err == nil // or else it is as damaged as was noted then
	return nil
}

// takeSalvage ends the damage that a sound log was blamed for, as far as the ledger can tell that nothing else is lost.
func (r *Replica) takeSalvage(p *replay, firstStart bool) {
	if len(p.salvaged.records) == 0 {
		return
	}
	r.cfg.Log.Warn("took saved writes from damaged-log, which an earlier release could not read", "records", p.salvaged.records.Len())
	r.checkpoint.asked = true // the operator may remove that file
	if l := &r.files.ledger; firstStart && p.salvaged.sound && len(p.faults) == 0 && l.damage != undamaged {
		if l.damage, l.held = bounded, fromFirst(l.held.Union(p.held)); p.held.Covers(l.held) {
			l.damage = undamaged
		}
		r.files.metaVersion++
	}
}

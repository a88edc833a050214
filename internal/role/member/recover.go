package member

import (
	"log/slog"
	"slices"
	"sync/atomic"

	"atoll/internal/data/epoch"
	"atoll/internal/data/frontier"
	"atoll/internal/data/level"
	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

// A recovery leaves one empty record, whose origin has recoveryMark as its upper half.
// Proofs then name it, so every node that has outlived the lost copies hears of it.
const recoveryMark = 0xa7011ec0

func marksRecovery(span frontier.Range) bool { return span.Origin>>32 == recoveryMark }

func wasRecovered(held frontier.Frontier) bool { return slices.ContainsFunc(held, marksRecovery) }

// Recover takes an operator's word that a stopped node's folder is a whole copy, whatever it has lost.
// Nothing in a mesh can tell that no better one will return. It returns the number of keys there.
func Recover(fs disk.FS, id string, meshSecret []byte, nonce uint32, log *slog.Logger) (keys int, err error) {
	r, err := replica.Offline(replica.Config{FS: fs, Mesh: MeshID(meshSecret), Node: id, Log: log, KeepsOrphans: true, CheckMeta: opens(level.This)}, func(r *replica.Replica) error {
		m, err := parseMeta(r.Meta())
		if err != nil {
			return err
		}
		m.noteUpgrade(r)
		m.Member, m.Joined, m.debt, m.bequest.Records, m.returns = true, true, nil, nil, nil
		m.lost = m.lost.Union(r.Store().Past().Minus(r.Accepted())) // or reads would wait for the folders that may have had those
		r.SaveMeta(m.encode())
		r.Mended()
		r.AddParcel(0, replica.Parcel{Gives: frontier.Of(frontier.Range{Origin: recoveryMark<<32 | frontier.Origin(nonce), First: 1, Last: 1})})
		return nil
	})
	if err != nil {
		return 0, err
	}
	return int(r.Store().Stats().Keys), nil
}

// recovery is what a node needs to tell lost records from absent ones.
type recovery struct {
	noticed frontier.Frontier // all marks that this run has dealt with; a later recovery may have lost the earlier ones
	strays  frontier.Frontier // shown in an island with no keeper, and not since seen on a whole host
	// everything is the mesh's records as all its nodes last came together. It is nil while they are apart.
	everything atomic.Pointer[frontier.Frontier]
}

// noticeRecovery writes off what the node has shown of lost copies, once for each recovery that its host holds.
// No recovery loses what is only on the disks of caches, so it waits while the node has shown some of that.
func (n *Node) noticeRecovery(hostHolds frontier.Frontier) {
	k := &n.keeping
	if n.view.Absent > 0 || n.barrier.Merging() || n.barrier.Following().Partial != nil || len(hostHolds) == 0 {
		n.everything.Store(nil)
	} else if n.everything.Load() == nil {
		n.everything.Store(new(n.inReach()))
	}
	if partial := n.barrier.Following().Partial; partial != nil {
		n.strays = n.strays.Union(partial.Written)
	} else if len(n.strays) > 0 {
		n.strays = n.strays.Intersect(n.front.Seen()).Minus(hostHolds)
	}
	for _, span := range hostHolds {
		if !marksRecovery(span) || n.noticed.HasRange(span) || len(n.strays) > 0 && n.view.Absent > 0 {
			continue
		}
		n.noticed, k.recoveries = n.noticed.Add(span), k.recoveries.Intersect(hostHolds).Add(span)
		if n.front.Inherited().Records.HasRange(span) { // an earlier run has dealt with it
			continue
		}
		if had := n.returns.startedWith; len(had) > 0 && !had.HasRange(span) { // whoever it waits for may be among the lost
			n.lenders.unmet = nil
		}
		if lost := n.front.Seen().Union(n.front.Shown()).Minus(n.inReach()); len(lost) > 0 {
			n.env.Log.Warn("the mesh was recovered without writes that this node has shown", "records", lost.Len())
			n.front.WriteOff()
		}
	}
	if len(k.recoveries) > 0 {
		k.recovered.Store(&recovered{k.recoveries, n.inReach()})
	}
}

// recovered is the records that recoveries have left, and all that the island has.
type recovered struct{ marks, inReach frontier.Frontier }

// Lost reports whether a token is from before a recovery, and names writes that the island lacks. So does one that has no
// record in common with the whole mesh, which must have been founded anew with the old secret. Any goroutine may call it.
// An island with no keeper gives tokens that name no recovery at any time.
func (n *Node) Lost(token frontier.Frontier) bool {
	ofKeepers := func(span frontier.Range) bool { return !epoch.IsPartial(span.Origin) }
	if all := n.everything.Load(); all != nil && len(token.Intersect(*all)) == 0 {
		return slices.ContainsFunc(token, ofKeepers)
	}
	r := n.keeping.recovered.Load()
	return r != nil && !token.Covers(r.marks) && slices.ContainsFunc(token.Minus(r.inReach), ofKeepers)
}

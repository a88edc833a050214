package record

import "slices"

// A restore writes a value from the past, so its caller may know nothing of the
// present one. That goes to the history, unless the caller has named its version.

// restoreBits is how much of its Delta says which kind a Restore is. The rest may be a stamp; see Dated.
const restoreBits = 2

// The Deltas of a Restore.
const (
	fromBackup = 1 + iota // it brings its own value
	noUndo
	reorders // it names the present value's version, and keeps that value all the same; see Misdating
)

// RestoreIfOp restores the conflict with the version loser, if the key is still at the version seen.
func RestoreIfOp(key, seen, loser []byte) Op {
	return Op{Kind: Restore, Key: key, Cond: IfVersion, Value: seen, Match: loser}
}

// ReplaceOp restores a value from a backup.
func ReplaceOp(key, value []byte) Op {
	return Op{Kind: Restore, Key: key, Value: value, Delta: fromBackup}
}

// RestoreLoserOp restores the conflict with this version, unless that would undo the restore of another.
func RestoreLoserOp(key, version []byte) Op {
	return Op{Kind: Restore, Key: key, Match: version, Delta: noUndo}
}

// Replaces reports whether op came from ReplaceOp.
func (op Op) Replaces() bool { return op.Kind == Restore && op.Delta == fromBackup }

// DropsReplaced reports whether a Restore keeps no conflict of the value that it replaces.
func (op *Op) DropsReplaced() bool { return op.Cond != Always && !op.reorders() }

func (op *Op) reorders() bool { return op.Kind == Restore && op.Delta&(1<<restoreBits-1) == reorders }

// Resolve runs a Restore or a Dismiss as the write w, with results like Apply's.
// A replacing op needs nothing in archived.
func (s State) Resolve(op Op, archived []Sibling, w Write) (next State, hidden []Sibling, r Result) {
	if op.Kind == Restore && s.winner().base.isStock() {
		return s, nil, Result{Status: WrongType}
	}
	if op.Replaces() {
		next, hidden = s.restore(Conflict{Value: op.Value}, op, false, outranked, w)
		return next, hidden, Result{}
	}
	if op.reorders() && len(op.Match) == 0 { // the later value has expired
		if !s.atVersion(op.Value) {
			return s, nil, Result{Status: Outdated}
		}
		next, hidden = s.restore(Conflict{Deleted: true}, op, false, outranked, w)
		return next, hidden, Result{}
	}
	loser, dismissal, found := s.Dismiss(archived, string(op.Match), w)
	switch next = s; {
	case !found, op.Delta == noUndo && slices.ContainsFunc(archived, func(a Sibling) bool { return a.loss.cause == displaced && a.base.id() == dismissal.base.written() }):
		return s, nil, Result{Status: Skipped}
	case op.Cond == IfVersion && !s.atVersion(op.Value):
		return s, nil, Result{Status: Outdated}
	case op.Kind == Restore:
		next, hidden = s.restore(loser, op, op.DropsReplaced(), displaced, w)
		if i := slices.IndexFunc(next.siblings, func(a Sibling) bool { return a.Dot == w.Dot }); op.reorders() && i >= 0 {
			s.keepDeadline(&op, &dismissal.base, &next.siblings[i])
		}
	}
	return next, append(hidden, dismissal.losing(w.rank(), outranked)), Result{} // or it would pass for an old entry
}

// restore writes c's value. Unless seen, it also hides a different value that it replaces.
func (s State) restore(c Conflict, by Op, seen bool, why cause, w Write) (next State, hidden []Sibling) {
	op := Op{Kind: Set, Value: c.Value, Several: by.Several, Absent: by.Absent, Merging: by.Merging, Author: by.Author}
	if c.Deleted {
		op.Kind = Del
	}
	next, hidden, _ = s.Apply(op, w)
	if !seen {
		hidden = append(hidden, s.displaced(next, why)...)
	}
	return next, hidden
}

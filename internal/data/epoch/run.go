package epoch

import "slices"

// A Run is the epochs that one host and one standby have led in a row, with neither reporting to another caller in between.
// Each has taken over all that the one before it had, and no other epoch has sealed any but the last.
// So what was said of the host in one of them holds for the later ones too.
type Run struct {
	First uint64 // the number of the first
	Last  Epoch
}

// Run is the one that has led up to o.
func (o *Opening) Run() Run { return Run{o.Epoch.Number - o.Earlier, o.Epoch} }

// Has reports whether e is one of the run's epochs.
func (r Run) Has(e Epoch) bool { return r.goesOnTo(e) && e.Number <= r.Last.Number }

// goesOnTo reports whether e is of the run, or may be a later epoch of it.
func (r Run) goesOnTo(e Epoch) bool {
	return e.Host == r.Last.Host && e.Boot == r.Last.Boot && e.Number >= r.First
}

// Ends reports whether a run cannot go on beside o. It is not enough that Last is sealed, since the run's next epoch has done that too.
func (o *Opening) Ends(r Run) bool {
	_, sealed := o.MarksOf(r.Last)
	return sealed && !o.Run().Has(r.Last) &&
		slices.ContainsFunc(o.Parents, func(p Parent) bool { return p.Sealed && r.goesOnTo(p.Epoch) && !r.Last.After(p.Epoch) })
}

package view

// Health is what package health has found wrong with a node. The zero Health is nothing.
type Health uint8

// The bits of a Health.
const (
	Slow    Health = 1 << iota // it is, or has lately been, much later than its neighbours
	Lagging                    // its copy is too far behind to answer a read
	Hung                       // its disk is not OK only because of a write that may yet end
	Unsaved                    // its disk has stalled, alone or not, and does not name the epoch that it follows, or all that it shows; see fresh/reminders.go
)

// Slow reports whether the node should leave its duties to others of its site.
func (a *Advert) Slow() bool { return a.Health&Slow != 0 }

// Lagging reports whether the node's copy is too far behind to answer a read. That has no bearing on elections or routes.
func (a *Advert) Lagging() bool { return a.Health&Lagging != 0 }

// Well reports whether the node is neither slow nor lagging.
func (a *Advert) Well() bool { return a.Health&(Slow|Lagging) == 0 }

// AnnounceHealth is Announce for the advert's Health.
func (m *Mesh) AnnounceHealth(h Health) {
	if h != m.own.next.Health {
		m.own.next.Health = h
		m.own.changedUrgently()
	}
}

// MayNotSave reports whether the node's next run may not know what this one has followed and shown.
func (a *Advert) MayNotSave() bool { return !a.DiskOK || a.Health&Unsaved != 0 }

package view

// Health is what package health has found wrong with a keeper. The zero Health is nothing.
type Health uint8

// The bits of a Health.
const (
	Slow    Health = 1 << iota // it is, or has lately been, much later than its neighbours
	Lagging                    // its copy is too far behind to answer a read
	Hung                       // its disk is not OK only because a write has yet to end
)

// Slow reports whether the node should leave its duties to others of its site.
func (a *Advert) Slow() bool { return a.Health&Slow != 0 }

// Lagging reports whether the node's copy is too far behind to answer a read. That has no bearing on elections or routes.
func (a *Advert) Lagging() bool { return a.Health&Lagging != 0 }

// AnnounceHealth is Announce for the advert's Health.
func (m *Mesh) AnnounceHealth(h Health) {
	if h != m.own.next.Health {
		m.own.next.Health = h
		m.own.changedUrgently()
	}
}

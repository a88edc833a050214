package view

// Fitness says how well a whole copy follows its island's writes. Unlike a Standing, it has no bearing on elections or routes.
type Fitness uint8

// The grades of fitness, best first.
const (
	KeepingUp Fitness = iota
	Resting           // keeps up, but holds up writes, or has been in trouble again and again
	Lagging           // is too far behind to answer a read
)

// AnnounceFitness is Announce for the advert's Fitness.
func (m *Mesh) AnnounceFitness(fitness Fitness) {
	if fitness != m.own.next.Fitness {
		m.own.next.Fitness = fitness
		m.own.changedUrgently()
	}
}

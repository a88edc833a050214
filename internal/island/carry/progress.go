package carry

// A Step is what a carry is doing, in words for a person.
type Step string

// The steps, in order. Packing and Reading are of a file that goes out, and the next two of one that comes in.
const (
	CatchingUp Step = "Catching up"
	Packing    Step = "Packing"
	Reading    Step = "Reading"
	Merging    Step = "Merging"
	Spreading  Step = "Spreading"
	Done       Step = "Done"
)

// Progress is how far a carry has come.
type Progress struct {
	Step        Step
	Done, Total int // in this step; both are 0 if it has no measure

	// Node and Site made a file that comes in. News counts its records that the island lacked.
	Node, Site string
	News       uint64
	Warning    string
}

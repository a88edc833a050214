package auditor

import "time"

// How far a loser's time may lie outside the run. The documents warn of a wall clock that is further off.
const clockError = time.Minute

// clock checks that no wrong wall clock has moved the mesh clock, which dates each loser.
// Real machines' clocks may all differ from the audit's.
func (c *checker) clock() {
	if c.Remote {
		return
	}
	for key, e := range c.Final {
		for _, l := range e.History {
			if l.Time == "" {
				continue
			}
			at, err := time.Parse(time.RFC3339, l.Time)
			since := at.Sub(c.Began)
			c.expect("history", err == nil && since > -clockError && since < c.Stopped+clockError, key, "has a loser from outside the run:", l)
		}
	}
}

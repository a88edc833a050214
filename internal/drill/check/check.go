package check

// Check judges a run. It does not change the run.
func Check(run *Run) Result {
	return Result{Violations: []Violation{{Promise: WellFormed, Detail: "the checks are not written yet"}}}
}

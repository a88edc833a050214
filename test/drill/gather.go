package drill

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"atoll/test/drill/check"
	"atoll/test/drill/load"
	"atoll/test/drill/report"
	"atoll/test/drill/scenario"
)

// Outside is what the person who ran a drill on real machines knows of it.
type Outside struct {
	Faults string        // the text of the faults file
	Skew   time.Duration // the most that a generator's clock differed from the faults' clock
	// OwnLinks says that sites reach each other only by the scenario's links.
	OwnLinks bool
}

// Judge checks the records of all the generators of one run.
func Judge(records []*Record, outside Outside) (*report.Report, error) {
	sc, err := scenarioOf(records)
	if err != nil {
		return nil, err
	}
	faults, err := parseFaults(outside.Faults, records[0].Nodes, records[0].Zero)
	if err != nil {
		return nil, err
	}
	if !outside.OwnLinks {
		sc = allLinked(sc)
	}
	for _, e := range sc.Events {
		if e.Do == scenario.DoRate { // the generators played these
			faults = append(faults, fault{Event: e, by: e.At})
		}
	}
	d, err := Remote{Scenario: sc, Nodes: records[0].Nodes, Progress: io.Discard}.drill()
	if err != nil {
		return nil, err
	}
	d.zero = records[0].Zero
	changes, err := d.replay(faults)
	if err != nil {
		return nil, err
	}
	sc.Events = nil
	for _, step := range d.facts.Steps {
		sc.Events = append(sc.Events, step.Events...)
	}
	end := d.gather(records, outside.Skew)
	end.quiet = d.quietSince(changes)
	d.judge(end, changes)
	d.judgeProtocol()
	d.judgeSurges()
	return report.Build(&d.facts), nil
}

// scenarioOf checks that records are of one run, and cover each node once. With
// one missing, its clients' writes would look like values from nowhere.
func scenarioOf(records []*Record) (*scenario.Scenario, error) {
	if len(records) == 0 {
		return nil, errors.New("there are no records")
	}
	first := records[0]
	played := make([]int, len(first.Nodes))
	for _, r := range records {
		if !bytes.Equal(r.Scenario, first.Scenario) || !r.Zero.Equal(first.Zero) || !slices.Equal(r.Nodes, first.Nodes) {
			return nil, errors.New("the records differ in their scenario, their nodes or their start")
		}
		for _, node := range r.Home {
			played[node]++
		}
	}
	if node := slices.IndexFunc(played, func(count int) bool { return count != 1 }); node >= 0 {
		return nil, fmt.Errorf("the clients of %s are in %d records; want 1", first.Nodes[node].ID, played[node])
	}
	return scenario.Parse(first.Scenario)
}

// gather joins the records into the facts.
func (d *drill) gather(records []*Record, skew time.Duration) (end ending) {
	f := &d.facts
	f.Log = &load.Log{PromptReads: make([]load.Waits, len(d.sc.Sites))}
	f.Sightings, f.Cores = make([][]report.Sighting, len(d.nodes)), records[0].Cores
	for _, r := range records {
		f.Log.Merge(r.Log)
		f.Skew, f.HostReadsPeak = max(f.Skew, skew+r.Drift), max(f.HostReadsPeak, r.HostReadsPeak)
		for _, node := range r.Home {
			f.Sightings[node] = r.Sightings[node]
		}
		end.dumps = append(end.dumps, r.Dumps...)
		for _, text := range r.DumpErrors {
			end.problem = errors.New(text)
		}
		d.dateMerges(r.Merges)
	}
	return end
}

// dateMerges gives each merge that was seen to the last step that made one.
func (d *drill) dateMerges(seen []check.Span) {
	slices.SortFunc(seen, func(a, b check.Span) int { return int(a.From - b.From) })
	for _, merge := range seen {
		for i := range slices.Backward(d.facts.Steps) {
			if step := &d.facts.Steps[i]; len(step.Parts) > 0 && step.At <= merge.From+d.facts.Skew {
				if step.Visible == nil {
					step.Visible = new(max(merge.To-step.At, 0))
				}
				break
			}
		}
	}
}

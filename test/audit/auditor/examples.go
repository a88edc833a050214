package auditor

import (
	"fmt"
	"strings"
	"time"
)

// The table of docs/merging.md, and two of its cases. Each key starts at 40.
var examples = []struct {
	first, second, value string
	history              []string
}{
	{"SET 35", "", "35", nil},
	{"SET 35", "SET 38", "38", []string{"35"}},
	{"SET 36,SET 35", "SET 38", "38", []string{"35"}},
	{"DECRBY 5", "DECRBY 3", "32", nil},
	{"SET 50", "DECRBY 3", "50", []string{"37"}},
	{"SET 50,DECR", "SET 60,DECRBY 2", "58", []string{"49"}},
	{"DEL", "", "", nil},
	{"DEL", "SET 38", "38", []string{""}},
	{"SET 35", "DEL", "", []string{"35"}},
	{"DEL", "DECRBY 3", "", []string{"37"}},
	{"SET 35", "SET 35", "35", []string{"35"}},
	{"DEL", "DEL", "", []string{""}},
}

func exampleKey(row int) string { return fmt.Sprint("example:", row) }

// playExamples gives the rows whose writes were all saved. The first writer's host has a
// fast wall clock, which must not help it win.
func (s storm) playExamples() (rows []int) {
	failed := make([]bool, len(examples))
	play := func(n int, script func(row int) string) {
		c, err := s.nodes[n].dial(s.nodes[n].Resp)
		if err != nil {
			s.err = err
			return
		}
		defer c.Close()
		for row := range examples {
			for command := range strings.SplitSeq(script(row), ",") {
				if words := strings.Fields(command); len(words) > 0 {
					r, err := c.do(append([]string{words[0], exampleKey(row)}, words[1:]...)...)
					failed[row] = failed[row] || err != nil || r.failed
				}
			}
		}
	}
	play(s.any(), func(int) string { return "SET 40" })
	s.fault(sameIslands, "clock, node: north-0, offset: 90s")
	s.wait(3 * time.Second)
	s.split(north)
	s.wait(settle)
	play(north[s.rand.IntN(len(north))], func(row int) string { return examples[row].first })
	s.wait(500 * time.Millisecond)
	play(hq[s.rand.IntN(len(hq))], func(row int) string { return examples[row].second })
	s.wait(time.Second)
	s.moveACache()
	s.heal()
	s.wait(s.long())
	for row := range examples {
		if !failed[row] {
			rows = append(rows, row)
		}
	}
	return rows
}

// moveACache has a cache confirm a write of its side of the split, and read it from the other side.
func (s storm) moveACache() {
	writer, asker := &client{mesh: s.mesh, node: hq[1]}, &client{mesh: s.mesh, node: caches[2]}
	defer writer.close()
	defer asker.close()
	if write := (&op{Cmd: "once", Key: "intent:moved", ID: "moved"}); writer.connect() && asker.connect() {
		writer.send(false, write)
		asker.send(false, outcomeOf(write))
		s.split(append([]int{asker.node}, north...))
		s.wait(3 * time.Second)
		asker.send(false, get(write.Key))
		s.scripted = append(writer.ops, asker.ops...)
	}
}

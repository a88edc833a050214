package stream

import (
	"fmt"
	"strings"

	"atoll/internal/data/record"
)

// A DESTROY may lose a merge, and its group must then have all its deliveries. So it only closes them, and a group that
// is made in its place is a new generation, whose rows have other names. The host removes a closed generation once
// every copy has its closing, and so all that could beat that.

const (
	generationMark = "#"
	// maxAwaited closed generations end a sweep. Thousands can gather while a node is away.
	maxAwaited = 256
)

// rowsOf is the prefix of a generation's rows. The first is "".
func rowsOf(group, generation string) string {
	return fmt.Sprintf("%s%d:%s%s ", ofGroup, len(group), group, generation)
}

// splitRow is the reverse of rowsOf. ok is false for a name that no host has made.
func splitRow(row string) (group, generation string, ok bool) {
	digits, rest, _ := strings.Cut(strings.TrimPrefix(row, ofGroup), ":")
	group = rest[:min(number(digits), uint64(len(rest)))]
	generation, _, _ = strings.Cut(rest[len(group):], " ")
	return group, generation, strings.HasPrefix(row, rowsOf(group, generation))
}

// nextGeneration follows the last closed one. Two islands that make a group anew choose the same, and so share their acknowledgements.
func (s *stream) nextGeneration(group string) string {
	for row := range s.DownFrom(rowsOf(group, generationMark+"~")) {
		owner, last, ok := splitRow(row)
		if !ok || owner != group {
			break
		} else if !s.has(rowsOf(group, last) + closedRow) {
			return last
		}
		return fmt.Sprintf("%s%010d", generationMark, number(strings.TrimPrefix(last, generationMark))+1)
	}
	return ""
}

func (s *stream) destroy(g *group) {
	s.Event = record.GroupRemoved
	s.Put(groupRow+g.name, nil, record.Dated)
	s.put(g.rows + closedRow)
}

// sweepGroups does some of the work on generations that are not their group's own.
func (s *stream) sweepGroups() {
	awaited, room := 0, s.removable(0)/2
	for rest, more := first(s.under(ofGroup, "")); more && awaited < maxAwaited && room > 0; {
		name, generation, ok := splitRow(ofGroup + rest)
		if !ok {
			return
		}
		g, rows := s.group(name), rowsOf(name, generation)
		switch closed := s.has(rows + closedRow); {
		case g != nil && g.rows == rows:
			if closed {
				s.withdraw(rows + closedRow)
				room -= costOfRow(rows)
			}
		case g == nil && s.Hidden(groupRow+name) && !closed:
		case closed && !s.Everywhere(rows+closedRow):
			awaited, s.Awaited = awaited+1, s.Awaited+s.countUnder(rows)
		case closed:
			room = s.empty(rows, nil, room)
		case g != nil: // it has lost a merge, but nobody has destroyed it
			room = s.empty(rows, g, room)
		default:
			s.put(rows + closedRow)
			room -= costOfRow(rows)
		}
		rest, more = first(s.under(ofGroup, pastPrefix(rows[len(ofGroup):])))
	}
}

// costOfRow is how many entries' removals take as many bytes as a write with so much text.
func costOfRow(text string) int { return 1 + len(text)/100 }

// empty removes a generation's rows as far as there is room, and gives what is left of that. Its deliveries and consumers go to heir, if there is one.
func (s *stream) empty(rows string, heir *group, room int) int {
	for _, rest := range take(s.under(rows, ""), room+1) {
		if room <= 0 {
			return 0
		} else if rest == closedRow {
			continue
		}
		if heir != nil && !strings.HasPrefix(rest, readRow) && !s.Written(heir.rows+rest) {
			if value, ok := s.get(rows + rest); ok {
				room -= costOfRow(rows + rest + string(value))
				s.put(heir.rows+rest, string(value))
			}
		}
		s.withdraw(rows + rest)
		room -= costOfRow(rows + rest)
	}
	if room > 0 && s.has(rows+closedRow) { // last, or the rest would pass for a loser's
		s.withdraw(rows + closedRow)
	}
	return room - costOfRow(rows)
}

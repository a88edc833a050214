package collection

import (
	"math"
	"slices"

	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
)

// Stream is the key as a command on a stream sees it.
func (v *View) Stream(key []byte, b *Budget, now int64) *stream.Rows {
	rows := &stream.Rows{Index: v.Index, Key: key, Exists: v.Exists, Value: v.Value, Loose: !v.Joined, Now: now, Work: b.Work, Bytes: b.Bytes}
	rows.SetBy = func(name string) frontier.Dot { return v.Row(name).SetBy() }
	if !v.Exists {
		return rows
	}
	rows.EndedAt, rows.Ended, rows.Live = v.Head.StreamEndedAt(), v.Head.RunEnds(), v.Head.Live
	rows.EndedApart = v.Head.EndedApart
	if rows.Apart = v.Lacks != nil; rows.Apart && b.Here != nil {
		rows.FromHere = func(name string) bool {
			row := v.Row(name)
			node, by := row.Writer(), row.SetBy()
			return node != 0 && b.Here(node) && !v.lacks(frontier.Of(frontier.Range{Origin: by.Origin, First: by.Seq, Last: by.Seq}))
		}
	}
	if renewed := v.Head.Renewed(); len(renewed) > 0 {
		rows.HasComeBack = func(name string) bool {
			return slices.ContainsFunc(v.Head.Judge(record.TypeStream, v.Row(name), nil).Lives, func(birth frontier.Dot) bool { return slices.Contains(renewed, birth) })
		}
	}
	if v.Lacks != nil && v.Lacks(v.Head.Live) {
		rows.Holds, rows.Lacks, rows.Merges = v.holds, v.lacks, v.lacks(b.Coming)
	}
	return rows
}

// Tend is stream.Tend, under the mesh's floor.
func (v *View) Tend(rows *stream.Rows, floor *record.Floor) (*stream.Outcome, uint64) {
	rows.Everywhere = func(name string) bool { return v.Row(name).Within(floor.Records) }
	rows.Written = func(name string) bool { return v.Head.Shown(record.TypeStream, v.Row(name)).Written() }
	rows.Hidden = func(name string) bool { return v.Row(name).Written() && !rows.Written(name) }
	return stream.Tend(rows)
}

func (v *View) holds(name string, onward bool) bool {
	var logs frontier.Frontier
	for _, r := range v.Row(name).Past() {
		if onward {
			r.First, r.Last = r.Last, math.MaxInt64
		}
		logs = logs.Add(r)
	}
	return !v.lacks(logs)
}

func (v *View) lacks(records frontier.Frontier) bool { return v.Lacks(v.Head.Live.Intersect(records)) }

func (r *run) runOnStream(i int) {
	rows := r.view.Stream(r.Keys[i], r.Budget, r.Start)
	rows.Others, rows.Earlier = len(r.Keys)-1-i, r.streamGave
	outcome := stream.Run(r.Names[i], rows)
	r.streamGave = r.streamGave || !outcome.Empty()
	r.Work, r.Cramped = rows.Work, r.Cramped || rows.Cramped
	r.add(Member{Value: outcome.Encode()})
}

package server

import (
	"bytes"
	"slices"

	"atoll/internal/data/record"
	"atoll/internal/storage/store"
)

// A sharedRun is bytes in a row that two values have, with where it starts in each.
type sharedRun struct{ inA, inB, length int }

func (c *conn) lcs(args [][]byte) {
	var values [][]byte
	c.source.GetInfos(args[1:3], func(info store.Info) {
		if info.Type == record.TypeString {
			values = append(values, bytes.Clone(info.Value))
		}
	})
	if len(values) < 2 {
		c.out.Error("ERR The specified keys must contain string values")
		return
	}
	var wantLength, wantRuns, withLengths bool
	var shortest int64
	for rest := args[3:]; len(rest) > 0; rest = rest[1:] {
		switch option, ok := rest[0], false; {
		case named(option, "len"):
			wantLength = true
		case named(option, "idx"):
			wantRuns = true
		case named(option, "withmatchlen"):
			withLengths = true
		case named(option, "minmatchlen") && len(rest) > 1:
			rest = rest[1:]
			if shortest, ok = record.ParseInt(rest[0]); !ok {
				c.out.Error(errNotInteger)
				return
			}
		default:
			c.out.Error(errSyntax)
			return
		}
	}

	switch cells := len(values[0]) * len(values[1]); {
	case wantLength && wantRuns:
		c.out.Error("ERR If you want both the length and indexes, please just use IDX.")
		return
	case cells > record.MaxLCSCells:
		c.out.Error("ERR " + record.ErrLCSTooLarge.Error())
		return
	case cells > record.MaxLCSCells/256:
		c.leave()
	}
	switch text, runs := longestCommon(values[0], values[1]); {
	case wantLength:
		c.out.Int(int64(len(text)))
	case wantRuns:
		c.out.Map(2)
		c.out.Text("matches")
		c.listRuns(slices.DeleteFunc(runs, func(r sharedRun) bool { return int64(r.length) < shortest }), withLengths)
		c.intField("len", int64(len(text)))
	default:
		c.out.Bulk(text)
	}
}

func (c *conn) listRuns(runs []sharedRun, withLengths bool) {
	c.out.Array(len(runs))
	for _, r := range runs {
		c.out.Array(2 + bit(withLengths))
		for _, first := range []int{r.inA, r.inB} {
			c.out.Array(2)
			c.out.Int(int64(first))
			c.out.Int(int64(first + r.length - 1))
		}
		if withLengths {
			c.out.Int(int64(r.length))
		}
	}
}

// longestCommon gives a longest common subsequence, and its runs from the last to the first.
func longestCommon(a, b []byte) (text []byte, runs []sharedRun) {
	width := len(b) + 1
	lengths := make([]uint16, (len(a)+1)*width) // for each pair of prefixes
	for i := range a {
		above, row := lengths[i*width:], lengths[(i+1)*width:]
		for j := range b {
			row[j+1] = max(row[j], above[j+1], above[j]+uint16(bit(a[i] == b[j])))
		}
	}
	for i, j := len(a), len(b); i > 0 && j > 0; {
		switch last := len(runs) - 1; {
		case a[i-1] != b[j-1] && lengths[(i-1)*width+j] > lengths[i*width+j-1]:
			i--
		case a[i-1] != b[j-1]:
			j--
		case last < 0 || runs[last].inA != i || runs[last].inB != j:
			runs = append(runs, sharedRun{i, j, 0})
		default:
			i, j = i-1, j-1
			text, runs[last] = append(text, a[i]), sharedRun{i, j, runs[last].length + 1}
		}
	}
	slices.Reverse(text)
	return text, runs
}

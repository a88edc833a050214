package collection

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"

	"atoll/internal/data/trig"
	"atoll/internal/data/wire"
)

// A position is a score of 52 bits: its row and column on a grid, with their bits in turn. So the
// positions in a cell of any coarser grid are one range of scores, and a merge cannot mix two positions.

const (
	// MaxLatitude is where the Mercator map ends.
	MaxLatitude = 85.05112878
	gridBits    = 26
	earthRadius = 6372797.560856 // in metres, as Redis has it
	degree      = math.Pi / 180
)

// A Point is in degrees.
type Point struct{ Longitude, Latitude float64 }

// Valid reports whether p can have a score.
func (p Point) Valid() bool {
	return math.Abs(p.Longitude) <= 180 && math.Abs(p.Latitude) <= MaxLatitude
}

// Score is that of p's cell.
func (p Point) Score() float64 { return float64(p.cell(MaxLatitude)) }

func (p Point) cell(maxLatitude float64) uint64 {
	return interleave(uint64(line(p.Latitude, maxLatitude)), uint64(line(p.Longitude, 180)))
}

// line is the row or column of a coordinate that runs from -most to most. Only most itself is past the last.
func line(degrees, most float64) int64 {
	return int64(math.Floor((degrees + most) / (2 * most) * (1 << gridBits)))
}

func interleave(row, column uint64) (cell uint64) {
	for bit := range gridBits + 1 {
		cell |= row>>bit&1<<(2*bit) | column>>bit&1<<(2*bit+1)
	}
	return cell
}

// PointAt is the middle of the cell that has a score.
func PointAt(score float64) Point {
	middle := func(cell uint64, most float64) float64 {
		var line uint64
		for bit := range 32 {
			line |= cell >> (2 * bit) & 1 << bit
		}
		edge := func(line uint64) float64 { return -most + float64(float64(line)/(1<<gridBits)*(2*most)) }
		return min((edge(line)+edge(line+1))/2, most)
	}
	cell := uint64(min(max(score, 0), 1<<62))
	return Point{middle(cell>>1, 180), middle(cell, MaxLatitude)}
}

// Geohash is the usual text for p. Its last digit is past what a score holds.
func (p Point) Geohash() string {
	const digits = "0123456789bcdefghjkmnpqrstuvwxyz"
	cell, text := p.cell(90), []byte("00000000000")
	for i := range 10 {
		text[i] = digits[cell>>(2*gridBits-5*(i+1))&31]
	}
	return string(text)
}

// radians is rounded, so that no processor fuses it with a sum.
func radians(degrees float64) float64 { return float64(degrees * degree) }

// Distance is in metres, on a sphere.
func (p Point) Distance(to Point) float64 {
	from, until := radians(p.Latitude), radians(to.Latitude)
	across := trig.Sin((radians(to.Longitude) - radians(p.Longitude)) / 2)
	if across == 0 {
		return earthRadius * math.Abs(until-from)
	}
	up := trig.Sin((until - from) / 2)
	return 2 * earthRadius * trig.Asin(min(math.Sqrt(float64(up*up)+float64(trig.Cos(from)*trig.Cos(until)*across*across)), 1))
}

// An Area is a circle, a box or a polygon.
type Area struct {
	Centre        Point
	Width, Height float64 // in metres
	Unit          float64 // the metres in one unit of a Member's Distance
	Box           bool
	Sorted        bool // by distance
	Any           bool // the search may stop at the Limit, though nearer members are left
	Scored        bool // each member's distance takes the place of its score
	Corners       []Point
}

func (a *Area) append(b []byte) []byte {
	for _, f := range []float64{a.Centre.Longitude, a.Centre.Latitude, a.Width, a.Height, a.Unit} {
		b = appendFloat(f, b)
	}
	b = wire.AppendBool(wire.AppendBool(wire.AppendBool(wire.AppendBool(b, a.Box), a.Sorted), a.Any), a.Scored)
	return wire.AppendList(b, a.Corners, func(p Point, b []byte) []byte { return appendFloat(p.Latitude, appendFloat(p.Longitude, b)) })
}

func readPoint(r *wire.Reader) Point { return Point{readFloat(r), readFloat(r)} }

func readArea(r *wire.Reader) *Area {
	return &Area{readPoint(r), readFloat(r), readFloat(r), readFloat(r), r.Bool(), r.Bool(), r.Bool(), r.Bool(), wire.ReadList(r, readPoint)}
}

func (a *Area) has(p Point) bool {
	if a.Corners != nil {
		return a.encloses(p)
	} else if !a.Box {
		return a.Centre.Distance(p) <= a.Width/2
	}
	level := Point{a.Centre.Longitude, p.Latitude}
	return level.Distance(a.Centre) <= a.Height/2 && level.Distance(p) <= a.Width/2
}

// cellsAcross bounds the rows, and the columns, of the cells that cover an area.
const cellsAcross = 4

// bounds gives the south-west and north-east ends of a. Their longitudes may be past 180.
func (a *Area) bounds() (least, most Point) {
	if a.Corners != nil {
		return boundsOf(a.Corners)
	}
	up, across := a.Height/2/earthRadius/degree, 180.0
	south, north := max(a.Centre.Latitude-up, -MaxLatitude), min(a.Centre.Latitude+up, MaxLatitude)
	if sine := trig.Sin(min(a.Width/4/earthRadius, math.Pi/2)) / trig.Cos(radians(max(-south, north))); sine < 1 {
		across = 2 * trig.Asin(sine) / degree
	}
	return Point{a.Centre.Longitude - across, south}, Point{a.Centre.Longitude + across, north}
}

// cover lists, in order, cells that have all of a between them. A cell's first score is its number shifted by twice shift.
func (a *Area) cover() (cells []uint64, shift int) {
	least, most := a.bounds()
	bottom, top := max(line(least.Latitude, MaxLatitude)-1, 0), line(most.Latitude, MaxLatitude)+1
	left, right := line(least.Longitude, 180)-1, line(most.Longitude, 180)+1
	for max(top>>shift-bottom>>shift, right>>shift-left>>shift) >= cellsAcross {
		shift++
	}
	columns := int64(1) << max(gridBits-shift, 0)
	for row := bottom >> shift; row <= top>>shift; row++ {
		for column := left >> shift; column <= right>>shift; column++ {
			wrapped := column & (columns - 1)
			if cells = append(cells, interleave(uint64(row), uint64(wrapped))); wrapped == 0 { // 180 is also -180
				cells = append(cells, interleave(uint64(row), uint64(columns)))
			}
		}
	}
	slices.Sort(cells)
	return slices.Compact(cells), shift
}

func (r *run) near(x *Index) {
	area := *r.Area
	if len(r.Names) > 0 && r.view.Exists {
		score, ok := x.byName.Get(string(r.Names[0]))
		if area.Centre = PointAt(score); !ok {
			r.found.Status, r.found.Next = NoCentre, bytes.Clone(r.Names[0])
			return
		}
	}
	var inside []Member
	cells, shift := area.cover()
	for _, cell := range cells {
		first := func(cell uint64) int { return r.cut(x, Bound{Score: float64(cell << (2 * shift))}, false) }
		for m := range x.ranks(first(cell), first(cell+1)) {
			if area.Any && len(inside) == int(r.Limit) || !r.spend(1+len(area.Corners)/32) {
				break
			}
			if p := PointAt(m.score); area.has(p) {
				inside = append(inside, Member{Name: m.name, Score: m.score, Distance: area.Centre.Distance(p) / area.Unit})
			}
		}
	}
	if area.Sorted && r.spend(0) {
		slices.SortFunc(inside, func(a, b Member) int {
			return cmp.Or(cmp.Compare(a.Distance, b.Distance), strings.Compare(a.Name, b.Name))
		})
	}
	if r.Reverse {
		slices.Reverse(inside)
	}
	for i, m := range inside {
		if area.Scored {
			m.Score = m.Distance
		}
		if i == int(r.Limit) || !r.add(m) {
			return
		}
	}
}

package server

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"atoll/internal/data/collection"
	"atoll/internal/data/record"
)

var geoCommands = []*command{
	wordedBy(addedScores, writing("geoadd", -5, placeOps, nil, "Gives members of a sorted set their longitudes and latitudes. Options: NX, XX, CH.")),
	reading("geopos", -2, pickNamed(record.TypeSortedSet, collection.Values), showEach((*conn).position), "Returns the positions of members."),
	reading("geohash", -2, pickNamed(record.TypeSortedSet, collection.Values), showEach((*conn).geohash), "Returns the positions of members as geohashes."),
	reading("geodist", -4, pickPair, showDistance, "Returns the distance between two members, in M, KM, FT or MI."),
	searching("geosearch", -7, search{}, "Lists the members in an area. Options: FROMMEMBER, FROMLONLAT, BYRADIUS, BYBOX, BYPOLYGON, ASC, DESC, COUNT, ANY, WITHCOORD, WITHDIST, WITHHASH."),
	searching("georadius", -6, search{centre: "fromlonlat", mayStore: true}, "Is GEOSEARCH around a point. Also: STORE, STOREDIST."),
	searching("georadius_ro", -6, search{centre: "fromlonlat"}, "Is GEORADIUS with no STORE."),
	searching("georadiusbymember", -5, search{centre: "frommember", mayStore: true}, "Is GEOSEARCH around a member. Also: STORE, STOREDIST."),
	searching("georadiusbymember_ro", -5, search{centre: "frommember"}, "Is GEORADIUSBYMEMBER with no STORE."),
	writing("geosearchstore", -8, storing(search{stores: true}.pick), movedRows, "Puts what GEOSEARCH would list in a key. Also: STOREDIST.").withKeysTo(2),
}

const errUnit = "ERR unsupported unit provided. please use M, KM, FT, MI"

var metresIn = map[string]float64{"m": 1, "km": 1000, "ft": 0.3048, "mi": 1609.34}

// unitOf is 0 for an unknown one.
func unitOf(name []byte) float64 { return metresIn[strings.ToLower(string(name))] }

func pointOf(args [][]byte) (p collection.Point, refusal string) {
	var ok bool
	if p.Longitude, p.Latitude, ok = both(record.ParseScore, args[0], args[1]); !ok {
		return p, errNotFloat
	} else if !p.Valid() {
		return p, strings.NewReplacer("+Inf", "inf", "Inf", "inf").Replace(fmt.Sprintf("ERR invalid longitude,latitude pair %f,%f", p.Longitude, p.Latitude))
	}
	return p, ""
}

func placeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	var o scoreOptions
	places := o.cut(args[2:], geoOptions)
	if len(places) == 0 || len(places)%3 != 0 || o.nx && o.xx {
		return nil, errSyntax
	}
	var bad string
	ops, refusal := rowOps(ops, record.TypeSortedSet, args[1], places, 3, func(place [][]byte) record.Op {
		p, refusal := pointOf(place)
		bad = cmp.Or(bad, refusal)
		return o.op(place[2], record.AppendScore(nil, p.Score()))
	})
	return ops, cmp.Or(bad, refusal)
}

func (c *conn) position(m *collection.Member) {
	if m.Missing {
		c.out.NullArray()
		return
	}
	p := collection.PointAt(m.Score)
	c.out.Array(2)
	for _, degrees := range []float64{p.Longitude, p.Latitude} {
		c.out.Double(strings.TrimSuffix(strings.TrimRight(strconv.FormatFloat(degrees, 'f', 17, 64), "0"), "."))
	}
}

func (c *conn) geohash(m *collection.Member) {
	c.out.Value([]byte(collection.PointAt(m.Score).Geohash()), !m.Missing)
}

func (c *conn) distance(d float64) { c.out.Text(strconv.FormatFloat(d, 'f', 4, 64)) }

func pickPair(args [][]byte) (*collection.Query, string) {
	if len(args) > 5 {
		return nil, errSyntax
	} else if len(args) == 5 && unitOf(args[4]) == 0 {
		return nil, errUnit
	}
	return pickNamed(record.TypeSortedSet, collection.Values)(args[:4])
}

func showDistance(c *conn, args [][]byte, found *collection.Found) {
	from, to, unit := found.Members[0], found.Members[1], 1.0
	if len(args) > 4 {
		unit = unitOf(args[4])
	}
	if from.Missing || to.Missing {
		c.out.Null()
	} else {
		c.distance(collection.PointAt(from.Score).Distance(collection.PointAt(to.Score)) / unit)
	}
}

// A search is a command that lists the members in an area, and what its arguments have said.
type search struct {
	centre           string // if set, the command starts with what follows this option and BYRADIUS
	stores, mayStore bool

	query                         *collection.Query
	into                          []byte
	withCoord, withDist, withHash bool
	from, by                      string // the options that gave its centre and its shape
}

func searching(name string, arity int, s search, summary string) *command {
	cmd := reading(name, arity, s.pick, s.show, summary)
	if s.mayStore {
		stores := writing(name, arity, s.storeOps, movedRows, summary)
		cmd.variant = func(args [][]byte) *command {
			if s := s; s.read(args) == "" && s.stores {
				return stores
			}
			return cmd
		}
	}
	return cmd
}

func (s search) pick(args [][]byte) (*collection.Query, string) {
	refusal := s.read(args)
	return s.query, refusal
}

func (s search) storeOps(ops []record.Op, args [][]byte) ([]record.Op, string) {
	refusal := s.read(args)
	return queryOps(ops, record.Gather, s.into, s.query), refusal
}

func (s *search) read(args [][]byte) (refusal string) {
	area := new(collection.Area)
	s.query = &collection.Query{Type: record.TypeSortedSet, Keys: args[1:2], By: collection.Near, Area: area, Limit: -1}
	rest := args[2:]
	if s.centre != "" {
		if rest, refusal = s.takeArea(s.centre, rest); refusal == "" {
			rest, refusal = s.takeArea("byradius", rest)
		}
	}
	for len(rest) > 0 && refusal == "" {
		rest, refusal = s.takeOption(strings.ToLower(string(rest[0])), rest[1:])
	}
	area.Sorted = area.Sorted || s.query.Limit > 0 && !area.Any
	switch {
	case refusal != "":
	case s.stores && (s.withCoord || s.withDist || s.withHash):
		what := "GEOSEARCHSTORE"
		if s.mayStore {
			what = "STORE option in GEORADIUS"
		}
		return "ERR " + what + " is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
	case s.from == "":
		return "ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for " + string(args[0])
	case s.by == "":
		return "ERR exactly one of BYRADIUS, BYBOX and BYPOLYGON can be specified for " + string(args[0])
	case area.Any && s.query.Limit < 0:
		return "ERR the ANY argument requires COUNT argument"
	}
	return refusal
}

func (s *search) takeOption(option string, args [][]byte) (rest [][]byte, refusal string) {
	q := s.query
	switch {
	case option == "withcoord":
		s.withCoord = true
	case option == "withdist":
		s.withDist = true
	case option == "withhash":
		s.withHash = true
	case option == "any":
		q.Area.Any = true
	case option == "asc", option == "desc":
		q.Area.Sorted, q.Reverse = true, option == "desc"
	case option == "count" && len(args) > 0:
		var ok bool
		if q.Limit, ok = record.ParseInt(args[0]); !ok {
			refusal = errNotInteger
		} else if q.Limit < 1 {
			refusal = "ERR COUNT must be > 0"
		}
		args = args[1:]
	case (option == "store" || option == "storedist") && s.mayStore && len(args) > 0:
		s.stores, s.into, q.Area.Scored, args = true, args[0], option == "storedist", args[1:]
	case option == "storedist" && s.stores && !s.mayStore:
		q.Area.Scored = true
	case s.centre == "":
		return s.takeArea(option, args)
	default:
		refusal = errSyntax
	}
	return args, refusal
}

func (s *search) takeArea(option string, args [][]byte) (rest [][]byte, refusal string) {
	area := s.query.Area
	switch from, by := cmp.Or(s.from, option), cmp.Or(s.by, option); {
	case option == "frommember" && from == option && len(args) > 0:
		s.from, s.query.Names = option, args[:1]
		return args[1:], ""
	case option == "fromlonlat" && from == option && len(args) > 1:
		s.from = option
		area.Centre, refusal = pointOf(args)
		return args[2:], refusal
	case option == "byradius" && by == option && len(args) > 1:
		radius, ok := record.ParseScore(args[0])
		if area.Width, area.Height, args = 2*radius, 2*radius, args[1:]; !ok {
			return nil, "ERR need numeric radius"
		} else if radius < 0 {
			return nil, "ERR radius cannot be negative"
		}
	case option == "bypolygon" && by == option && from == option && len(args) > 1:
		s.from, s.by = option, option
		return takePolygon(area, args)
	case option == "bybox" && by == option && len(args) > 2:
		var ok bool
		if area.Width, ok = record.ParseScore(args[0]); !ok {
			return nil, "ERR need numeric width"
		} else if area.Height, ok = record.ParseScore(args[1]); !ok {
			return nil, "ERR need numeric height"
		} else if min(area.Width, area.Height) < 0 {
			return nil, "ERR height or width cannot be negative"
		}
		area.Box, args = true, args[2:]
	default:
		return nil, errSyntax
	}
	if s.by, area.Unit = option, unitOf(args[0]); area.Unit == 0 {
		return nil, errUnit
	}
	area.Width, area.Height = area.Width*area.Unit, area.Height*area.Unit
	return args[1:], ""
}

// takePolygon reads: count longitude latitude...
func takePolygon(area *collection.Area, args [][]byte) (rest [][]byte, refusal string) {
	n, ok := record.ParseInt(args[0])
	if rest = args[1:]; !ok {
		return nil, "ERR invalid number of vertices"
	} else if n < 3 || n > int64(len(rest)/2) {
		return nil, "ERR GEOSEARCH BYPOLYGON must have at least 3 vertices"
	}
	corners := make([]collection.Point, n)
	for i := 0; i < len(corners) && refusal == ""; i, rest = i+1, rest[2:] {
		corners[i], refusal = pointOf(rest)
	}
	area.Enclose(corners)
	return rest, refusal
}

func (s search) show(c *conn, args [][]byte, found *collection.Found) {
	s.read(args)
	extras := bit(s.withDist) + bit(s.withHash) + bit(s.withCoord)
	showEach(func(c *conn, m *collection.Member) {
		if extras > 0 {
			c.out.Array(1 + extras)
		}
		if c.memberName(m); s.withDist {
			c.distance(m.Distance)
		}
		if s.withHash {
			c.out.Int(int64(m.Score))
		}
		if s.withCoord {
			c.position(m)
		}
	})(c, args, found)
}

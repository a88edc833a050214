package scenario

import (
	"maps"
	"slices"
	"time"
)

// eventFields lists what each action takes besides at and do.
var eventFields = map[string][]string{
	string(DoSplit):     {"sides"},
	string(DoHeal):      {},
	string(DoLink):      {"name", "up", "rtt", "jitter", "loss", "burst", "mbit", "mtu", "crowd", "one_way"},
	string(DoSwap):      {"from", "to", "gap"},
	string(DoReaddress): {"node"},
	string(DoKill):      {"node"},
	string(DoStart):     {"node", "disk"},
	string(DoPause):     {"node", "for"},
	string(DoSlow):      {"node", "cpu", "for"},
	string(DoDisk):      {"node", "sync", "full", "for"},
	string(DoClock):     {"node", "offset"},
	string(DoRate):      {"writes_per_s", "reads_per_s", "surge_per_s", "capacity"},
}

// ParseEvent reads one event, such as {do: heal}, in which at is optional.
// It cannot check names; the method of the same name does.
func ParseEvent(text string) (Event, error) { return (*Scenario)(nil).ParseEvent(text) }

// ParseEvent reads one event, and checks its names against s unless s is nil.
func (s *Scenario) ParseEvent(text string) (Event, error) {
	var e Event
	if err := decode([]byte(text), func(v value) { e = s.readEvent(v) }); err != nil {
		return Event{}, err
	}
	return e, nil
}

func (s *Scenario) readEvent(v value) Event {
	o := v.object("an event")
	do := o.required("do").oneOf(slices.Sorted(maps.Keys(eventFields))...)
	o = v.object("a " + do + " event").only(append([]string{"at", "do"}, eventFields[do]...)...)
	e := Event{Do: Action(do), At: fieldOr(o, "at", 0, readTime)}
	if slices.Contains(eventFields[do], "node") {
		e.Node = s.readNodeName(o.required("node"))
	}
	switch e.Do {
	case DoSplit:
		e.Sides = s.readSides(o.required("sides"))
	case DoLink:
		s.readLinkChange(o, &e)
	case DoSwap:
		e.From, e.To = s.readLinkName(o.required("from")), s.readLinkName(o.required("to"))
		e.Gap = fieldOr(o, "gap", 0, readTime)
		if e.From == e.To {
			o.failf("a swap needs two different links")
		}
	case DoStart:
		e.Disk = fieldOr(o, "disk", DiskKept, func(v value) Disk {
			return Disk(v.oneOf(string(DiskKept), string(DiskEmpty), string(DiskOld)))
		})
	case DoPause:
		e.For = readSpan(o.required("for"))
	case DoSlow:
		e.CPU, e.For = o.required("cpu").number(0.001, 1), readSpan(o.required("for"))
	case DoDisk:
		e.Sync, e.Full, e.For = fieldOr(o, "sync", 0, readSpan), fieldOr(o, "full", false, value.boolean), readSpan(o.required("for"))
		if e.Sync == 0 && !e.Full {
			o.failf("a disk event needs sync or full: true")
		}
	case DoClock:
		e.Offset = o.required("offset").duration(-maxOffset, maxOffset)
	case DoRate:
		e.WritesPerS, e.ReadsPerS = maybe(o, "writes_per_s", readRate), maybe(o, "reads_per_s", readRate)
		e.SurgePerS, e.Capacity = maybe(o, "surge_per_s", readRate), fieldOr(o, "capacity", 0, readRate)
		if e.WritesPerS == nil && e.ReadsPerS == nil && e.SurgePerS == nil {
			o.failf("a rate event needs writes_per_s or reads_per_s, or surge_per_s")
		}
		if e.Capacity > 0 && (e.SurgePerS == nil || *e.SurgePerS == 0) {
			o.failf("capacity goes with a surge_per_s above 0")
		}
	}
	return e
}

func readTime(v value) time.Duration { return v.duration(0, maxTime) }

func (s *Scenario) readLinkChange(o object, e *Event) {
	e.Name = s.readLinkName(o.required("name"))
	e.Up = maybe(o, "up", value.boolean)
	e.RTT, e.Jitter = maybe(o, "rtt", readDelay), maybe(o, "jitter", readDelay)
	e.Loss, e.Burst = maybe(o, "loss", readShare), maybe(o, "burst", readBurst)
	e.Mbit = maybe(o, "mbit", readMbit)
	e.MTU = maybe(o, "mtu", func(v value) int { return v.integer(576, 65535) })
	e.Crowd = maybe(o, "crowd", readDelay)
	e.OneWay = fieldOr(o, "one_way", "", func(v value) string {
		if s == nil || s.LinkIndex(e.Name) < 0 {
			return v.text()
		}
		ends := s.Links[s.LinkIndex(e.Name)].Between
		return v.oneOf(ends[0], ends[1], None)
	})
	settings := eventFields[string(DoLink)][1:]
	if !slices.ContainsFunc(settings, func(field string) bool { _, ok := o.optional(field); return ok }) {
		o.failf("a link event needs a setting to change, such as up: false")
	}
}

func (s *Scenario) readSides(v value) [][]string {
	var sides [][]string
	named := map[string]bool{}
	for _, side := range v.list(2, maxNodes) {
		side.name = "a side"
		var names []string
		for _, item := range side.list(1, maxNodes) {
			name := item.text()
			if name != Rest && s != nil && s.SiteIndex(name) < 0 && !s.namesNode(name) {
				item.failf("unknown site or node %q", name)
			}
			if named[name] {
				item.failf("%s is in the split twice", name)
			}
			named[name] = true
			names = append(names, name)
		}
		sides = append(sides, names)
	}
	return sides
}

func (s *Scenario) readSiteName(v value) string {
	name := v.text()
	if s.SiteIndex(name) < 0 {
		v.failf("unknown site %q", name)
	}
	return name
}

func (s *Scenario) readLinkName(v value) string {
	name := v.text()
	if s != nil && s.LinkIndex(name) < 0 {
		v.failf("unknown link %q", name)
	}
	return name
}

func (s *Scenario) readNodeName(v value) string {
	name := v.text()
	if s != nil && s.SiteIndex(name) < 0 && !s.namesNode(name) {
		v.failf("unknown node %q: give an ID such as %s, a site, or host, standby, host@SITE, standby@SITE or last",
			name, s.exampleID())
	}
	return name
}

func (s *Scenario) namesNode(name string) bool {
	if _, site, ok := Role(name); ok {
		return site == "" || s.SiteIndex(site) >= 0
	}
	return name == Last || s.NodeIndex(name) >= 0
}

func (s *Scenario) exampleID() string {
	if len(s.Sites) == 0 {
		return NodeID("site", 0)
	}
	return NodeID(s.Sites[0].Name, 0)
}

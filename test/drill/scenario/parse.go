package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"atoll/internal/data/timers"
	"atoll/scenarios"
)

const (
	maxNodes      = 2000
	maxList       = 10000
	maxValueBytes = 64 << 10
	maxTime       = 10000 * time.Hour
	maxOffset     = 50 * 365 * 24 * time.Hour
)

// Load reads a scenario file. If there is no such file, path may name a
// built-in scenario, such as "demo".
func Load(path string) (*Scenario, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR) {
		if !slices.Contains(Builtins(), path) {
			return nil, fmt.Errorf("%s is neither a file nor a built-in scenario (%s)", path, strings.Join(Builtins(), ", "))
		}
		return Builtin(path)
	}
	if err != nil {
		return nil, err
	}
	s, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Builtin reads a scenario that is built in.
func Builtin(name string) (*Scenario, error) {
	data, err := scenarios.Files.ReadFile(name + ".yaml")
	if err != nil {
		return nil, err
	}
	return Parse(data)
}

// Builtins names the scenarios that are built in.
func Builtins() []string {
	names, _ := fs.Glob(scenarios.Files, "*.yaml") // fails only on a bad pattern
	for i := range names {
		names[i] = strings.TrimSuffix(names[i], ".yaml")
	}
	return names
}

// Parse reads a scenario and checks all of it. A mistake gives its line.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{}
	if err := decode(data, s.read); err != nil {
		return nil, err
	}
	return s, nil
}

func (s *Scenario) read(v value) {
	o := v.object("a scenario").only("name", "seed", "duration", "longest_trip", "sites", "links", "load", "events")
	s.Name = fieldOr(o, "name", "unnamed", value.text)
	s.Seed = fieldOr(o, "seed", 0, readSeed)
	s.Duration = fieldOr(o, "duration", time.Minute, readSpan)
	s.LongestTrip = fieldOr(o, "longest_trip", 0, readTrip)
	for _, item := range o.required("sites").list(1, maxNodes) {
		s.addSite(item)
	}
	for _, item := range fieldOr(o, "links", nil, readList) {
		s.addLink(item)
	}
	s.Load = fieldOr(o, "load", LoadSpec{}, s.readLoad)
	s.readEvents(fieldOr(o, "events", nil, readList))
}

func readSeed(v value) uint64 {
	seed, err := strconv.ParseUint(v.node.Value, 10, 64)
	v.expect(err == nil, "a whole number, 0 or more")
	return seed
}

func readList(v value) []value {
	if v.node.Tag == "!!null" {
		return nil
	}
	return v.list(0, maxList)
}

func readSpan(v value) time.Duration { return v.duration(time.Millisecond, maxTime) }
func readTrip(v value) time.Duration {
	return v.duration(time.Millisecond, time.Duration(timers.Satellite))
}
func readDelay(v value) time.Duration { return v.duration(0, time.Minute) }
func readShare(v value) float64       { return v.number(0, 1) }
func readBurst(v value) float64       { return v.number(1, 10000) }
func readMbit(v value) float64        { return v.number(0.001, 1e6) }
func readRate(v value) float64        { return v.number(0, 1e8) }

var mediumFields = []string{"rtt", "jitter", "loss", "burst", "mbit", "mtu", "queue"}

func readMedium(o object) Medium {
	return Medium{
		RTT:    readDelay(o.required("rtt")),
		Jitter: fieldOr(o, "jitter", 0, readDelay),
		Loss:   fieldOr(o, "loss", 0, readShare),
		Burst:  fieldOr(o, "burst", 0, readBurst),
		Mbit:   readMbit(o.required("mbit")),
		MTU:    fieldOr(o, "mtu", 0, func(v value) int { return v.integer(1280, 65535) }),
		Queue:  fieldOr(o, "queue", 0, readDelay),
	}
}

func (s *Scenario) addSite(v value) {
	o := v.object("a site").only("name", "nodes", "ram_gib", "lan", "solo")
	name := o.required("name")
	site := Site{Name: name.identifier(), Nodes: o.required("nodes").integer(1, maxNodes)}
	for _, ram := range o.required("ram_gib").list(1, maxNodes) {
		site.RAMGiB = append(site.RAMGiB, ram.integer(1, 1<<20))
	}
	site.Solo = fieldOr(o, "solo", false, value.boolean)
	site.LAN = readMedium(o.required("lan").object("a lan").only(mediumFields...))
	if slices.Contains([]string{Rest, None, Host, Standby, Last}, site.Name) {
		name.failf("a site cannot be called %q: events give that word another meaning", site.Name)
	}
	if s.SiteIndex(site.Name) >= 0 {
		name.failf("there is already a site called %q", site.Name)
	}
	if *v.err != nil {
		return
	}
	s.Sites = append(s.Sites, site)
	nodes := s.Nodes()
	if len(nodes) > maxNodes {
		v.failf("a scenario has at most %d nodes", maxNodes)
	}
	for _, n := range nodes {
		if s.SiteIndex(n.ID) >= 0 {
			name.failf("%q names both a site and a node", n.ID)
		}
	}
}

func (s *Scenario) addLink(v value) {
	o := v.object("a link").only(slices.Concat([]string{"name", "between", "ends", "kind"}, mediumFields, []string{"up"})...)
	name := o.required("name")
	link := Link{Name: name.identifier()}
	between := o.required("between")
	for i, end := range between.list(2, 2) {
		link.Between[i] = s.readSiteName(end)
	}
	between.expect(link.Between[0] != link.Between[1], "two different sites")
	if ends, ok := o.optional("ends"); ok {
		for i, end := range ends.list(2, 2) {
			link.Ends[i] = end.text()
			node := s.NodeIndex(link.Ends[i])
			end.expect(node >= 0 && s.Nodes()[node].Site == s.SiteIndex(link.Between[i]), "a node of "+link.Between[i])
		}
	}
	link.Kind = o.required("kind").oneOf("wifi", "radio", "tunnel")
	link.Medium = readMedium(o)
	link.Up = fieldOr(o, "up", true, value.boolean)
	if s.LinkIndex(link.Name) >= 0 {
		name.failf("there is already a link called %q", link.Name)
	}
	s.Links = append(s.Links, link)
}

func (s *Scenario) readLoad(v value) LoadSpec {
	o := v.object("the load").only("writes_per_s", "reads_per_s", "roaming", "types", "classes")
	load := LoadSpec{
		WritesPerS: fieldOr(o, "writes_per_s", 0, readRate),
		ReadsPerS:  fieldOr(o, "reads_per_s", 0, readRate),
		Roaming:    fieldOr(o, "roaming", 0, readShare),
		Types:      fieldOr(o, "types", false, value.boolean),
	}
	classes := o.required("classes")
	var writeShares, readShares float64
	for _, item := range classes.list(1, 100) {
		class := s.readClass(item)
		if slices.ContainsFunc(load.Classes, func(c Class) bool { return c.Prefix == class.Prefix }) {
			item.failf("there is already a class with the prefix %q", class.Prefix)
		}
		writeShares += class.WriteShare
		readShares += class.ReadShare
		load.Classes = append(load.Classes, class)
	}
	if load.WritesPerS > 0 && writeShares == 0 {
		classes.failf("the load has writes, but no class has a write_share")
	}
	if load.ReadsPerS > 0 && readShares == 0 {
		classes.failf("the load has reads, but no class has a read_share")
	}
	return load
}

func (s *Scenario) readClass(v value) Class {
	o := v.object("a class").only("prefix", "keys", "op", "value_bytes", "write_share", "read_share", "zipf", "local")
	class := Class{
		Prefix:     o.required("prefix").identifier(),
		Keys:       o.required("keys").integer(len(s.Sites), 1e9), // every site needs a slice
		Op:         Op(o.required("op").oneOf(string(OpSet), string(OpIncr), string(OpCAS), string(OpDel))),
		ValueBytes: [2]int{32, 32},
		WriteShare: fieldOr(o, "write_share", 0, readShare),
		ReadShare:  fieldOr(o, "read_share", 0, readShare),
		Zipf:       fieldOr(o, "zipf", 0, func(v value) float64 { return v.number(0, 10) }),
		Local:      fieldOr(o, "local", 0, readShare),
	}
	if sizes, ok := o.optional("value_bytes"); ok {
		for i, size := range sizes.list(2, 2) {
			class.ValueBytes[i] = size.integer(1, maxValueBytes)
		}
		sizes.expect(class.ValueBytes[0] <= class.ValueBytes[1], "[least, most]")
	}
	return class
}

// readEvents sorts the events by time, and checks what depends on their order.
func (s *Scenario) readEvents(items []value) {
	type placed struct {
		Event
		source value
	}
	var events []placed
	for _, item := range items {
		e := s.readEvent(item)
		if item.object("an event").required("at"); e.At > s.Duration {
			item.failf("at %s is after the scenario's end, %s", formatDuration(e.At), formatDuration(s.Duration))
		}
		events = append(events, placed{e, item})
	}
	slices.SortStableFunc(events, func(a, b placed) int { return cmp.Compare(a.At, b.At) })
	anyNode := false
	for _, e := range events {
		if e.Node == Last && !anyNode {
			e.source.failf("node is last, but no earlier event names a node")
		}
		anyNode = anyNode || e.Node != ""
		s.Events = append(s.Events, e.Event)
	}
}

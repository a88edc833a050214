package scenario

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// YAML writes the scenario as a file that Parse reads back unchanged.
func (s *Scenario) YAML() []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, "name: %s\nseed: %d\nduration: %s\n", format(s.Name), s.Seed, format(s.Duration))
	if s.LongestTrip != 0 {
		fmt.Fprintf(&b, "longest_trip: %s\n", format(s.LongestTrip))
	}
	writeList(&b, "", "sites", s.Sites, func(site Site) fields {
		return fields{}.add("name", site.Name).add("nodes", site.Nodes).add("ram_gib", site.RAMGiB).
			add("lan", fields{}.addMedium(site.LAN)).addIf(site.Solo, "solo", true)
	})
	writeList(&b, "", "links", s.Links, func(l Link) fields {
		return fields{}.add("name", l.Name).add("between", l.Between[:]).addIf(l.Ends[0] != "", "ends", l.Ends[:]).add("kind", l.Kind).
			addMedium(l.Medium).addIf(!l.Up, "up", false)
	})
	if load := s.Load; len(load.Classes) > 0 {
		fmt.Fprintf(&b, "load:\n  writes_per_s: %s\n  reads_per_s: %s\n  roaming: %s\n",
			format(load.WritesPerS), format(load.ReadsPerS), format(load.Roaming))
		if load.Types {
			b.WriteString("  types: true\n")
		}
		writeList(&b, "  ", "classes", load.Classes, func(c Class) fields {
			return fields{}.add("prefix", c.Prefix).add("keys", c.Keys).add("op", c.Op).
				add("value_bytes", c.ValueBytes[:]).add("write_share", c.WriteShare).
				add("read_share", c.ReadShare).add("zipf", c.Zipf).add("local", c.Local)
		})
	}
	writeList(&b, "", "events", s.Events, func(e Event) fields { return fields{}.add("at", e.At).addEvent(e) })
	return b.Bytes()
}

// String writes the event, without its time, as ParseEvent reads it.
func (e Event) String() string { return fields{}.addEvent(e).String() }

func writeList[T any](b *bytes.Buffer, indent, name string, items []T, write func(T) fields) {
	if len(items) > 0 {
		fmt.Fprintf(b, "%s%s:\n", indent, name)
	}
	for _, item := range items {
		fmt.Fprintf(b, "%s  - %s\n", indent, write(item))
	}
}

// fields is a YAML mapping on one line.
type fields []string

func (f fields) String() string                { return "{" + strings.Join(f, ", ") + "}" }
func (f fields) add(name string, v any) fields { return append(f, name+": "+format(v)) }

func (f fields) addIf(present bool, name string, v any) fields {
	if !present {
		return f
	}
	return f.add(name, v)
}

func (f fields) addMedium(m Medium) fields {
	return f.add("rtt", m.RTT).add("jitter", m.Jitter).add("loss", m.Loss).addIf(m.Burst != 0, "burst", m.Burst).
		add("mbit", m.Mbit).addIf(m.MTU != 0, "mtu", m.MTU).addIf(m.Queue != 0, "queue", m.Queue)
}

func (f fields) addEvent(e Event) fields {
	return f.add("do", e.Do).
		addIf(e.Sides != nil, "sides", e.Sides).
		addIf(e.Name != "", "name", e.Name).
		addIf(e.Up != nil, "up", e.Up).
		addIf(e.RTT != nil, "rtt", e.RTT).
		addIf(e.Jitter != nil, "jitter", e.Jitter).
		addIf(e.Loss != nil, "loss", e.Loss).
		addIf(e.Burst != nil, "burst", e.Burst).
		addIf(e.Mbit != nil, "mbit", e.Mbit).
		addIf(e.MTU != nil, "mtu", e.MTU).
		addIf(e.Crowd != nil, "crowd", e.Crowd).
		addIf(e.OneWay != "", "one_way", e.OneWay).
		addIf(e.Do == DoSwap, "from", e.From).
		addIf(e.Do == DoSwap, "to", e.To).
		addIf(e.Do == DoSwap, "gap", e.Gap).
		addIf(e.Node != "", "node", e.Node).
		addIf(e.Disk != "", "disk", e.Disk).
		addIf(e.Do == DoSlow, "cpu", e.CPU).
		addIf(e.Sync != 0, "sync", e.Sync).
		addIf(e.Full, "full", true).
		addIf(e.Do == DoPause || e.Ails(), "for", e.For).
		addIf(e.Do == DoClock, "offset", e.Offset).
		addIf(e.WritesPerS != nil, "writes_per_s", e.WritesPerS).
		addIf(e.ReadsPerS != nil, "reads_per_s", e.ReadsPerS).
		addIf(e.SurgePerS != nil, "surge_per_s", e.SurgePerS).
		addIf(e.Capacity != 0, "capacity", e.Capacity)
}

func format(v any) string {
	switch v := v.(type) {
	case string:
		if _, site, isRole := Role(v); namePattern.MatchString(v) || isRole && namePattern.MatchString(site) {
			return v
		}
		return strconv.QuoteToASCII(v)
	case time.Duration:
		return formatDuration(v)
	case *time.Duration:
		return formatDuration(*v)
	case float64:
		return formatNumber(v)
	case *float64:
		return formatNumber(*v)
	case *int:
		return strconv.Itoa(*v)
	case *bool:
		return strconv.FormatBool(*v)
	case []int:
		return formatList(v)
	case []string:
		return formatList(v)
	case [][]string:
		return formatList(v)
	}
	return fmt.Sprint(v)
}

func formatList[T any](items []T) string {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = format(item)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

func formatNumber(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

func formatDuration(d time.Duration) string {
	switch {
	case d != 0 && d%time.Hour == 0:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d%time.Second == 0:
		return fmt.Sprintf("%ds", d/time.Second)
	}
	return d.String()
}

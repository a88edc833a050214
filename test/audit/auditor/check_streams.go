package auditor

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

func (s *stream) String() string {
	return fmt.Sprint(s.Kind, " of ", s.Prefix, " on node ", s.Node, " from ", s.Start, " to ", s.End)
}

// streams checks the watches and subscriptions. It needs the versions that values has found.
func (c *checker) streams(keys map[string]*key) {
	for _, s := range c.Streams {
		s.warnings = slices.DeleteFunc(slices.Clone(s.Items), func(it item) bool { return it.Kind != "stale" && it.Kind != "fresh" })
		promise := "watch"
		if s.Kind == "subscription" {
			promise = "notify"
		}
		if c.ran(s.Node, s.Start, s.End) {
			settled := c.during(&op{Start: s.Start, End: s.End}, mergeTime)
			mayRefuseLogin := s.NoLogin && (settled == nil || !settled.whole())
			c.expect(promise, s.Ending == "" || (s.Ending == stale || mayRefuseLogin) && promise == "watch", s, "ended with", s.Ending)
		}
		if s.Ending == "" {
			c.expect(promise, s.told(s.End, s.End) == "", s, "was not up to date when all was mended")
		}
		given, synced := c.items(promise, s, keys)
		if synced == never {
			continue
		}
		up := c.spans(func(p *phase) bool { return !p.Off[s.Node] })
		for name, k := range keys {
			if !strings.HasPrefix(name, s.Prefix) {
				continue
			}
			for _, w := range k.saved {
				if promise == "watch" || w.Start > synced {
					c.gap(promise, s, synced, up, w, given[name])
				}
			}
			if all := given[name]; promise == "watch" && s.Ending == "" && c.Final != nil {
				last := append([]item{{}}, all...)[len(all)]
				c.expect(promise, last.Value == c.Final[name].Value, s, "ends with", last, "but", name, "is", c.Final[name])
			}
		}
	}
	for _, r := range c.Ops {
		if r.Heard > 0 && r.served() && c.ran(r.Node, r.Heard-slack, r.End) {
			c.expect("notify", r.Value != "", "a read misses what its node had announced:", r)
		}
	}
}

// items checks that a stream gives only what was written, and never goes back. It sorts the items by key.
func (c *checker) items(promise string, s *stream, keys map[string]*key) (given map[string][]item, synced time.Duration) {
	given, synced = map[string][]item{}, never
	for _, it := range s.Items {
		switch it.Kind {
		case "synced":
			c.expect(promise, synced == never, s, "was synced twice")
			synced = it.At
		case "stale", "fresh":
		default:
			k := keys[it.Key]
			written := k != nil && strings.HasPrefix(it.Key, s.Prefix)
			if written && it.Value != "" {
				version := k.versions[it.Value]
				written = k.writer[it.Value] != nil && k.writer[it.Value].live() && (version == "" || version == it.Version)
			} else if written {
				written = slices.ContainsFunc(k.ops, func(o *op) bool {
					// After a write in doubt, a delete of a missing key leaves a marker too.
					marks := o.Cmd == "del" && o.Status == unmet && slices.ContainsFunc(k.ops, func(doubt *op) bool {
						return doubt.maybe() && doubt.Start < o.End && (doubt.Node == o.Node || doubt.Session == o.Session)
					})
					return marks || o.live() && (promise == "notify" || o.Cmd == "del")
				})
			}
			c.expect(promise, written, s, "gave what no write explains:", it)
			if all := given[it.Key]; len(all) > 0 {
				c.expect(promise, it.Version >= all[len(all)-1].Version, s, "went back from", all[len(all)-1], "to", it)
			}
			given[it.Key] = append(given[it.Key], it)
		}
	}
	return given, synced
}

// told gives "stale" if a subscriber had been warned at any time between from and to.
func (s *stream) told(from, to time.Duration) (state string) {
	for _, it := range s.warnings {
		if it.Kind == "stale" && it.At <= to {
			state = it.Kind
		} else if it.Kind == "fresh" && it.At <= from {
			state = ""
		}
	}
	return state
}

// gap checks that the stream gave w or something later in time, unless it ended or warned first.
func (c *checker) gap(promise string, s *stream, synced time.Duration, up []span, w *op, given []item) {
	if w.Cmd == "del" || w.End > s.End {
		return
	}
	owed := c.owed(w, s.Node)
	// after gives the first deadline for a stream that was up to date at a time. A split may waive w before one.
	after := func(at time.Duration) time.Duration {
		for _, o := range owed {
			deadline := max(o.from, at) + watchLag
			for _, u := range up { // a paused node has the time again when it resumes
				if u.from > s.Start && u.from < deadline+slack {
					deadline = max(deadline, u.from+watchLag)
				}
			}
			if deadline < o.to {
				return deadline
			}
		}
		return never
	}
	deadline := after(synced)
	if running(owed, &op{Start: s.Start, End: synced}) {
		deadline = synced
	}
	// A subscriber that has been warned is owed nothing until it is told that its node is fresh.
	for deadline < s.End && s.told(deadline, deadline) != "" {
		i := slices.IndexFunc(s.warnings, func(it item) bool { return it.Kind == "fresh" && it.At > deadline })
		if i < 0 {
			return
		}
		deadline = after(s.warnings[i].At)
	}
	if s.Ending == "" && deadline != never {
		deadline = min(deadline, s.End)
	}
	if deadline > s.End || !running(up, &op{Start: deadline, End: deadline}) {
		return
	}
	shown := slices.ContainsFunc(given, func(it item) bool { return it.At <= deadline && (promise == "notify" || it.Version >= w.Version) })
	// A key that was deleted before the watch began is not given at all.
	absent := family(w.Key) == "reg" && (len(given) == 0 || given[0].At > synced) && w.Start < synced
	c.expect(promise, shown || absent, s, "had not given by", deadline, w)
}

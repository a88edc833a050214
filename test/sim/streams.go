package sim

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"atoll/internal/api/resp"
	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/stream"
	"atoll/internal/island/order"
)

// All nodes add to two streams, follow them, and consume them in one group. One is never trimmed, so everyone must get all of it.
const wholeLog, cappedLog = "log", "capped"

type streams struct {
	next      int
	saved     map[string]string // the values in wholeLog, by ID
	followers []*follower       // three for each machine
	delivered map[string]bool   // IDs, by the group
	follows   map[string]string // for each value in wholeLog, the last that its node's process had saved when it was sent
	lastSaved map[uint64]string // by process
	places    map[string]place  // of the values in wholeLog
	late      int               // entries that have come under a second ID
}

// A place is where an entry is in its island's order.
type place struct{ epoch, id string }

// A follower is an app that keeps only the last ID, and outlives its node's process.
type follower struct {
	m           *Machine
	key, cursor string
	got         map[string]bool
	reads       int
	process     uint64            // that gave it the cursor
	ofEpoch     map[string]string // the own ID of the last that it got

	hasty, wentAhead bool // it takes a detour if a split holds entries back, and may then get them in any order
}

var entryInReply = regexp.MustCompile(`(\d+-\d+)\r\n(?:\*2\r\n\$1\r\nn\r\n\$\d+\r\n(\d+))?`)

var detourInReply = regexp.MustCompile(phrase.AcrossASplit + `.* go on from (\d+-\d+)`)

// entriesIn gives each ID in a reply as item 1, and any value as item 2.
func entriesIn(encoded []byte) [][]string {
	var out resp.Writer
	reply := stream.ReadReply(encoded)
	reply.Word(&out)
	return entryInReply.FindAllStringSubmatch(string(out.Buf), -1)
}

func packed(key, command string) []byte {
	return stream.Pack(strings.Fields(strings.Replace(command, "KEY", key, 1))...)
}

// onStream calls done if the command is saved.
func (m *Machine) onStream(session uint32, key, command string, done func(entries [][]string, epoch string)) {
	kind := record.OnStream
	if strings.HasPrefix(command, "XADD") {
		kind = record.AddEntry
	}
	m.Write(&order.Request{Ops: []record.Op{{Kind: kind, Key: []byte(key), Value: packed(key, command)}}, Session: session, Done: func(o order.Outcome) {
		if o.Fate == order.Saved && done != nil {
			done(entriesIn(o.Results[0].Old), o.Epoch)
		}
	}})
}

func (m *Machine) readStream(key, command string, done func(entries [][]string, reply stream.Reply)) {
	q := &collection.Query{Type: record.TypeStream, By: collection.Stream, Keys: [][]byte{[]byte(key)}, Names: [][]byte{packed(key, command)}}
	m.query(q, func(found *collection.Found) {
		done(entriesIn(found.Members[0].Value), stream.ReadReply(found.Members[0].Value))
	})
}

// startStreams adds them to the load, until the collections stop.
func (w *World) startStreams() {
	s := &w.streams
	*s = streams{saved: map[string]string{}, delivered: map[string]bool{}, follows: map[string]string{}, lastSaved: map[uint64]string{}, places: map[string]place{}}
	for _, m := range w.machines {
		for _, key := range []string{wholeLog, cappedLog} {
			own := []*follower{newFollower(m, key, true)}
			if key == wholeLog {
				own = append(own, newFollower(m, key, false))
			}
			s.followers = append(s.followers, own...)
			w.untilCollectionsStop(m, 200*time.Millisecond, func() { w.useStream(own) })
		}
	}
}

func newFollower(m *Machine, key string, hasty bool) *follower {
	return &follower{m: m, key: key, hasty: hasty, got: map[string]bool{}, ofEpoch: map[string]string{}}
}

// useStream takes the followers of one stream on one machine.
func (w *World) useStream(followers []*follower) {
	s, f := &w.streams, followers[0]
	switch w.rand.IntN(4) {
	case 0:
		s.next++
		value := strconv.Itoa(s.next)
		if f.key == cappedLog {
			f.m.onStream(w.rand.Uint32(), f.key, "XADD KEY MAXLEN 20 * n "+value, nil)
			return
		}
		process := f.m.id
		s.follows[value] = s.lastSaved[process]
		f.m.onStream(w.rand.Uint32(), f.key, "XADD KEY * n "+value, func(added [][]string, epoch string) {
			if id := added[0][1]; s.saved[id] != "" {
				w.failf("streams: two entries have the ID %s", id)
			} else {
				s.saved[id], s.lastSaved[process], s.places[value] = value, value, place{epoch, id}
			}
		})
	case 1:
		w.consume(f.m, f.key, "COUNT 5 STREAMS KEY >")
	default:
		count := 1 + w.rand.IntN(20)
		for _, f := range followers {
			w.follow(f, count)
		}
	}
}

func (w *World) consume(m *Machine, key, options string) {
	session := w.rand.Uint32()
	m.onStream(session, key, "XGROUP CREATE KEY g 0 MKSTREAM", nil)
	m.onStream(session, key, "XREADGROUP GROUP g c "+options, func(entries [][]string, _ string) {
		ack := "XACK KEY g"
		for _, e := range entries {
			w.streams.delivered[e[1]], ack = true, ack+" "+e[1]
		}
		w.After(time.Millisecond, func() {
			if m.Running() && len(entries) > 0 {
				m.onStream(session, key, ack, nil)
			}
		})
	})
}

func (w *World) follow(f *follower, count int) {
	f.reads++
	read, process, own := f.reads, f.m.id, w.streams.lastSaved[f.m.id]
	f.m.readStream(f.key, fmt.Sprint("XREAD COUNT ", count, " STREAMS KEY ", cmp.Or(f.cursor, "0")), func(entries [][]string, reply stream.Reply) {
		if way := detourInReply.FindStringSubmatch(reply.Refusal); way != nil {
			if f.hasty && read == f.reads {
				f.cursor, f.wentAhead = way[1], true
			}
			return
		} else if reply.Refusal != "" {
			if process == f.process { // only a restart can leave its node without what the cursor stands for
				w.failf("streams: after %s, the reader of %s on %s is refused: %s", f.cursor, f.key, f.m.ID, reply.Refusal)
			}
			return
		}
		if f.key == wholeLog && read == f.reads && len(entries) == 0 && !reply.Withheld && own != "" && !f.got[own] {
			w.failf("streams: after %s, the reader on %s finds nothing, though its node has saved %s", f.cursor, f.m.ID, own)
		}
		for i := 0; i < len(entries) && read == f.reads; i++ {
			id, value := entries[i][1], entries[i][2]
			if f.got[value] || id <= f.cursor && f.key == wholeLog {
				w.failf("streams: after %s, the reader of %s on %s got %s as %s; it had that already: %v", f.cursor, f.key, f.m.ID, value, id, f.got[value])
			}
			if earlier := w.streams.follows[value]; earlier != "" && !f.got[earlier] && !f.wentAhead {
				w.failf("streams: the reader on %s got %s as %s, before its writer's %s", f.m.ID, value, id, earlier)
			}
			if at, known := w.streams.places[value]; known && at.id < f.ofEpoch[at.epoch] && !f.wentAhead {
				w.failf("streams: the reader on %s got %s after %s, against the order of epoch %s", f.m.ID, at.id, f.ofEpoch[at.epoch], at.epoch)
			} else if known {
				f.ofEpoch[at.epoch] = at.id
			}
			if f.cursor, f.got[value], f.process = id, true, process; f.key == wholeLog && w.streams.saved[id] == "" {
				w.streams.late++
			}
		}
	})
}

// judgeStreams is for a mesh that is whole, and no longer written.
func (w *World) judgeStreams() (err error) {
	s, left := &w.streams, map[string]map[string]string{}
	for range 20 {
		err = nil
		for _, f := range s.followers {
			if !f.m.Running() {
				continue
			}
			w.follow(f, 0)
			w.consume(f.m, f.key, pick(w.rand, "COUNT 500 STREAMS KEY >", "COUNT 500 STREAMS KEY 0"))
			if left[f.key] == nil {
				err = fmt.Errorf("streams: %s cannot be read", f.key)
				f.m.readStream(f.key, "XRANGE KEY - +", func(entries [][]string, _ stream.Reply) {
					left[f.key] = map[string]string{}
					for _, e := range entries {
						left[f.key][e[1]] = e[2]
					}
				})
			}
			for id, value := range left[f.key] {
				if !f.got[value] || !s.delivered[id] {
					err = fmt.Errorf("streams: entry %s of %s: the reader on %s, at %s, has it: %v; the group: %v", id, f.key, f.m.ID, f.cursor, f.got[value], s.delivered[id])
				}
			}
		}
		if w.Run(time.Second); left[wholeLog] != nil {
			if id := s.firstMissing(left[wholeLog]); id != "" {
				err = fmt.Errorf("streams: the saved entry %s is lost", id)
				clear(left) // the node that answered may still be merging
			}
		}
		if err == nil {
			break
		}
	}
	return err
}

// firstMissing is the ID of a saved entry that is not among those given, or "".
func (s *streams) firstMissing(entries map[string]string) string {
	for _, id := range slices.Sorted(maps.Keys(s.saved)) {
		if entries[id] != s.saved[id] {
			return id
		}
	}
	return ""
}

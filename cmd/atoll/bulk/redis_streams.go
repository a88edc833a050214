package bulk

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/stream"
)

// An entryID is one of the server's.
type entryID [2]uint64

func parseEntryID(text string) (id entryID) {
	ms, seq, _ := strings.Cut(text, "-")
	id[0], _ = strconv.ParseUint(ms, 10, 64)
	id[1], _ = strconv.ParseUint(seq, 10, 64)
	return id
}

// A redisGroup is done with the entries before an ID, and with that one too unless it is pending.
type redisGroup struct {
	name    string
	upTo    entryID
	pending bool
}

func (g redisGroup) compare(id entryID) int { return slices.Compare(g.upTo[:], id[:]) }

func (g redisGroup) isDoneWith(id entryID) bool {
	return g.compare(id) > 0 || g.upTo == id && !g.pending
}

func (r *redisSource) readGroups(key string) (groups []redisGroup, err error) {
	listed, err := redis.Values(r.conn.Do("XINFO", "GROUPS", key))
	for _, one := range listed {
		var facts struct {
			Name    string `redis:"name"`
			Last    string `redis:"last-delivered-id"`
			Pending int64  `redis:"pending"`
		}
		if err := scanFields(one, nil, &facts); err != nil {
			return nil, err
		} else if problem := stream.GroupProblem(facts.Name); problem != "" {
			return nil, flaw(problem)
		}
		g := redisGroup{name: facts.Name, upTo: parseEntryID(facts.Last)}
		if facts.Pending > 0 {
			var oldest string
			summary, err := redis.Values(r.conn.Do("XPENDING", key, g.name))
			if err == nil {
				_, err = redis.Scan(summary, &facts.Pending, &oldest)
			}
			if err != nil {
				return nil, err
			} else if id := parseEntryID(oldest); facts.Pending > 0 && g.isDoneWith(id) { // a group that was set back has later ones pending
				g.upTo, g.pending = id, true
			}
		}
		groups = append(groups, g)
	}
	return groups, err
}

func scanFields(reply any, err error, into any) error {
	fields, err := redis.Values(reply, err)
	return cmp.Or(err, redis.ScanStruct(fields, into))
}

// readEnd gives a stream's length and its last ID, as they were at one moment.
func (r *redisSource) readEnd(key string) (length int, lastID string, err error) {
	var facts struct {
		Length int    `redis:"length"`
		Last   string `redis:"last-generated-id"`
	}
	reply, err := r.conn.Do("XINFO", "STREAM", key)
	err = scanFields(reply, err, &facts)
	return facts.Length, facts.Last, err
}

// parseEntries gives each entry's ID, and its packed fields.
func parseEntries(reply any) (entries []client.Member, err error) {
	listed, err := redis.Values(reply, nil)
	for _, one := range listed {
		var id string
		var fields []string
		entry, _ := redis.Values(one, nil)
		if _, err := redis.Scan(entry, &id, &fields); err != nil {
			return nil, err
		}
		entries = append(entries, client.Member{Name: id, Value: string(stream.Pack(fields...))})
	}
	return entries, err
}

func entryProblem(entry client.Member) string {
	if problem := stream.EntryProblem(parseEntryID(entry.Name)[0], entry.Value); problem != "" {
		return fmt.Sprintf("entry %s: %s", entry.Name, problem)
	}
	return ""
}

// makeRows turns a stream into the rows that an export of its copy would have.
func (k *redisKey) makeRows(key string, entries iter.Seq[client.Member], add func(name, value string)) {
	rows := stream.NewImport(key, k.digest, func(name string, value []byte) { add(name, string(value)) })
	waiting := slices.Clone(k.groups)
	for entry := range entries {
		id := parseEntryID(entry.Name)
		waiting = slices.DeleteFunc(waiting, func(g redisGroup) bool {
			if !g.isDoneWith(id) {
				rows.Group(g.name)
			}
			return !g.isDoneWith(id)
		})
		rows.Add(id[0], entry.Value)
	}
	for _, g := range waiting {
		rows.Group(g.name)
	}
	rows.End()
}

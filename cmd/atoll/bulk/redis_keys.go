package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/cmd/atoll/bulk/backup"
	"atoll/internal/api/sheet"
	"atoll/internal/data/record"
)

// A redisType says how a server gives the values of one type.
type redisType struct {
	whole  []any  // gives all of one at one moment; the key goes after its first word
	length string // counts its members
	swell  int    // how many times its memory a reply can be: numbers are packed, a list may be compressed, and entries share field names
	widest int    // the bytes of the largest member that Atoll holds
}

var redisTypes = map[string]redisType{
	"string": {whole: []any{"GETRANGE", 0, record.MaxValueBytes}, swell: 1},
	"hash":   {[]any{"HGETALL"}, "HLEN", 8, record.MaxMemberBytes + record.MaxValueBytes},
	"set":    {[]any{"SMEMBERS"}, "SCARD", 8, record.MaxMemberBytes},
	"zset":   {[]any{"ZRANGE", 0, -1, "WITHSCORES"}, "ZCARD", 8, record.TypeSortedSet.MaxNameBytes()},
	"list":   {[]any{"LRANGE", 0, -1}, "LLEN", 100, record.MaxValueBytes},
	"stream": {[]any{"XRANGE", "-", "+"}, "XLEN", 100, record.MaxValueBytes},
}

// pageBytes bounds what is asked for at once, however much room the server has.
const pageBytes = 1 << 20

// unknownMemory has a key read in pages, if the user may not ask for its size.
const unknownMemory = pageBytes + 1

// A redisKey is one that is being read.
type redisKey struct {
	name, kind string
	memory     int // that it takes on the server
	groups     []redisGroup
	deadline   time.Time

	// These are of the members that have been read.
	members, bytes int
	digest         uint64
	timedFields    bool
}

func (k *redisKey) mostBytes() int { return k.memory * redisTypes[k.kind].swell }

// A flaw is why Atoll cannot have a key.
type flaw string

func (f flaw) Error() string { return string(f) }

var (
	errChanged   = flaw("it kept changing while it was read: stop its writers")
	errLongValue = flaw("a " + record.ErrValueTooLong.Error())
	errGone      = errors.New("the key has gone")
)

// readKeys reads each key as it was at one moment, or else names it.
func (r *redisSource) readKeys(names []string) error {
	for try := 1; len(names) > 0; try++ {
		var changed []string
		err := r.tryKeys(names, func(name string, err error) error {
			switch _, isFlaw := errors.AsType[flaw](err); {
			case err == nil, err == errGone:
			case try < mostAttempts && (err == errChanged || isRefusal(err, "WRONGTYPE", "NOGROUP", "ERR no such key")):
				changed = append(changed, name)
			case isFlaw, isDenied(err), isRefusal(err, "WRONGTYPE", "NOGROUP", "MOVED", "ASK"):
				r.skip(name, err.Error())
			default: // it is not about this key
				return err
			}
			return nil
		})
		if names = changed; err != nil {
			return err
		}
	}
	return nil
}

// tryKeys tells done how each key has fared. It asks for no more at once than the server has room to answer.
func (r *redisSource) tryKeys(names []string, done func(name string, err error) error) error {
	keys, err := r.measure(names, done)
	for err == nil && len(keys) > 0 {
		fitting, memory, most := 0, 0, 0
		for _, k := range keys {
			if memory, most = memory+k.memory, most+k.mostBytes(); memory > pageBytes || most > r.room/2 {
				break
			}
			fitting++
		}
		if fitting == 0 {
			fitting, err = 1, done(keys[0].name, r.readLarge(keys[0]))
		} else {
			err = r.readWhole(keys[:fitting], done)
		}
		keys = keys[fitting:]
	}
	return err
}

// mostSamples is more than a key that fits a page can have, unless it is packed, and then the server counts it all.
const mostSamples = pageBytes / 32

func (r *redisSource) measure(names []string, done func(name string, err error) error) (keys []*redisKey, err error) {
	var questions [][]any
	for _, name := range names {
		questions = append(questions, []any{"TYPE", name}, []any{"MEMORY", "USAGE", name, "SAMPLES", mostSamples})
	}
	replies, err := r.exchange(questions...)
	for i := 0; i < len(names) && err == nil; i++ {
		k, unknown := &redisKey{name: names[i]}, error(nil)
		if k.memory, unknown = redis.Int(replies[2*i+1], nil); unknown != nil {
			k.memory = unknownMemory
		}
		switch k.kind, err = redis.String(replies[2*i], nil); {
		case err != nil, k.kind == "none":
		case redisTypes[k.kind].whole == nil:
			err = flaw("Atoll has no type " + k.kind)
		case keyProblem(r.prefix+k.name) != "":
			err = flaw(keyProblem(r.prefix + k.name))
		case k.kind == "string":
			k.memory = min(k.memory, record.MaxValueBytes)
			fallthrough
		default:
			keys = append(keys, k)
		}
		err = done(k.name, err)
	}
	if err != nil {
		return nil, err
	}
	return keys, r.measureRoom()
}

// readWhole takes each value with one command.
func (r *redisSource) readWhole(keys []*redisKey, done func(name string, err error) error) error {
	var commands [][]any
	failures, values := make([]error, len(keys)), make([][]client.Member, len(keys))
	for i, k := range keys {
		whole := redisTypes[k.kind].whole
		failures[i] = r.begin(k)
		commands = append(commands, []any{"PTTL", k.name}, append([]any{whole[0], k.name}, whole[1:]...), []any{"PTTL", k.name})
	}
	asked := time.Now()
	replies, err := r.exchange(commands...)
	if err != nil {
		return err
	}
	for i, k := range keys {
		if failures[i] = cmp.Or(failures[i], k.takeDeadline(asked, replies[3*i], replies[3*i+2])); failures[i] == nil {
			values[i], failures[i] = k.parse(replies[3*i+1])
		}
		if failures[i] == nil {
			failures[i] = k.take(values[i])
		}
	}
	err = r.findTimedFields(keys, values)
	for i, k := range keys {
		if err == nil && failures[i] == nil {
			failures[i] = r.spool(k, slices.Values(values[i]))
		}
		if err == nil {
			err = done(k.name, failures[i])
		}
	}
	return err
}

// begin forgets any earlier try. Groups are read before entries, so that a group can only be behind.
func (r *redisSource) begin(k *redisKey) (err error) {
	if *k = (redisKey{name: k.name, kind: k.kind, memory: k.memory}); k.kind == "stream" {
		k.groups, err = r.readGroups(k.name)
	}
	return err
}

// takeDeadline takes the replies to a PTTL before the value and one after it, between which another client may have written.
// The time counts from the question, since the answer may have been long on its way.
func (k *redisKey) takeDeadline(asked time.Time, first, second any) error {
	before, err := redis.Int64(first, nil)
	after, afterErr := redis.Int64(second, nil)
	switch err = cmp.Or(err, afterErr); {
	case err != nil:
		return err
	case after == -2:
		return errGone
	case before != after && (after < 0 || after > before || before-after > time.Since(asked).Milliseconds()+1):
		return errChanged
	case before >= 0: // it stops at a hundred million years, so that no sum overflows
		k.deadline = time.UnixMilli(asked.UnixMilli() + min(before, math.MaxInt64/2))
	}
	return nil
}

// parse gives the members in a reply. A string is one with no name.
func (k *redisKey) parse(reply any) ([]client.Member, error) {
	switch k.kind {
	case "string":
		value, err := redis.String(reply, nil)
		return []client.Member{{Value: value}}, err
	case "stream":
		return parseEntries(reply)
	}
	texts, err := redis.Strings(reply, nil)
	return k.membersIn(texts), err
}

func (k *redisKey) membersIn(texts []string) (members []client.Member) {
	for i := 0; i < len(texts); i++ {
		m := client.Member{Name: texts[i]}
		if k.kind == "list" {
			m = client.Member{Name: strconv.Itoa(k.members + i), Value: texts[i]}
		} else if k.kind != "set" && i+1 < len(texts) {
			i++
			m.Value = texts[i]
		}
		members = append(members, m)
	}
	return members
}

// take checks some members as a node will.
func (k *redisKey) take(members []client.Member) error {
	for _, m := range members {
		var problem string
		if k.kind == "stream" {
			problem = entryProblem(m)
		} else if len(m.Value) > record.MaxValueBytes {
			problem = errLongValue.Error()
		} else if k.kind != "string" {
			problem = sheet.Member{Type: k.kind, Name: m.Name}.Problem(m.Value)
		}
		if problem != "" {
			return flaw(problem)
		}
		k.members, k.bytes, k.digest = k.members+1, k.bytes+len(m.Name)+len(m.Value), k.digest+digestOf(m.Name, m.Value)
	}
	return nil
}

// findTimedFields looks for deadlines among some members of each key.
func (r *redisSource) findTimedFields(keys []*redisKey, members [][]client.Member) error {
	var questions [][]any
	var about []*redisKey
	for i, k := range keys {
		if !r.timedFields || k.kind != "hash" || k.timedFields {
			continue
		}
		for some := range slices.Chunk(members[i], batchRecords) {
			question := []any{"HPTTL", k.name, "FIELDS", len(some)}
			for _, m := range some {
				question = append(question, m.Name)
			}
			questions, about = append(questions, question), append(about, k)
		}
	}
	replies, err := r.exchange(questions...)
	for i, reply := range replies {
		times, err := redis.Int64s(reply, nil)
		if isRefusal(err, "NOPERM") && r.timedFields {
			r.doubt("could not check which fields have deadlines of their own, which the copy lacks: let the server's user send HPTTL")
		}
		r.timedFields = r.timedFields && !isDenied(err)
		about[i].timedFields = about[i].timedFields || slices.ContainsFunc(times, func(ms int64) bool { return ms >= 0 })
	}
	return err
}

// spool adds a key that has been read whole.
func (r *redisSource) spool(k *redisKey, members iter.Seq[client.Member]) (err error) {
	add := func(name, value string) {
		one := backup.Record{Key: r.prefix + k.name, Value: value, ExpiresAt: k.deadline}
		if k.kind != "string" {
			one.Member = sheet.Member{Type: k.kind, Name: name}
		}
		if err == nil {
			err = r.add(one)
		}
	}
	if k.kind == "stream" {
		k.makeRows(r.prefix+k.name, members, add)
	} else {
		for m := range members {
			add(m.Name, m.Value)
		}
	}
	if k.timedFields {
		r.differ(k.name, "some fields have deadlines of their own, and are copied without them")
	}
	if err != nil {
		return fmt.Errorf("keep the data in $TMPDIR: %w", err)
	}
	return nil
}

package bulk

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"io"
	"slices"
	"time"

	"github.com/gomodule/redigo/redis"

	"atoll/client"
	"atoll/internal/data/record"
)

const mostMembersInPage = 2000

// readLarge reads a key in pages, which count only if it has not changed meanwhile. One that apps keep
// writing to can only be had with one command, which holds the server up and needs room for the whole reply.
func (r *redisSource) readLarge(k *redisKey) error {
	if err := r.checkFields(k); err != nil {
		return err
	}
	var earlier *redisKey
	for {
		length, proof, err := r.readPages(k)
		switch {
		case err != nil:
			return err
		case proof == unchanged, proof == unproved && earlier != nil && earlier.digest == k.digest:
			return r.spoolScratch(k)
		case proof == unproved && earlier == nil: // then two readings must agree
			earlier = new(*k)
			continue
		}
		if err := r.measureRoom(); err != nil {
			return err
		}
		const framing = 64 // of a member in a reply
		if max(k.memory, length*(framing+k.bytes/max(k.members, 1))) > r.room/2 {
			return errChanged
		}
		return r.readWhole([]*redisKey{k}, func(_ string, err error) error { return err })
	}
}

// checkFields finds a hash's value that is too long without asking for it, if the server might lack the room to send it.
// No command gives the size of another type's member.
func (r *redisSource) checkFields(k *redisKey) error {
	if k.kind != "hash" || r.room == endlessRoom {
		return nil
	}
	length, err := redis.Int(r.conn.Do("HLEN", k.name))
	if err != nil || !r.mayLackRoom(k) && length <= mostSamples {
		return err
	}
	size := max(min(r.room/2/record.MaxMemberBytes, mostMembersInPage), 1)
	for cursor, seen := "", 0; cursor != "0" && seen <= 2*length; { // it need not outrun a writer
		var names []string
		cursor, names, err = scanPage(r.conn.Do("HSCAN", k.name, cmp.Or(cursor, "0"), "COUNT", size, "NOVALUES"))
		if isDenied(err) { // old servers lack NOVALUES
			return nil
		} else if err != nil {
			return err
		}
		var questions [][]any
		for _, name := range names {
			questions = append(questions, []any{"HSTRLEN", k.name, name})
		}
		replies, err := r.exchange(questions...)
		if err != nil {
			return err
		}
		for _, reply := range replies {
			if bytes, _ := reply.(int64); bytes > record.MaxValueBytes {
				return errLongValue
			}
		}
		seen += len(names)
	}
	return nil
}

// mayLackRoom is false if the server could send the whole key at once.
func (r *redisSource) mayLackRoom(k *redisKey) bool {
	return k.mostBytes() > r.room/2 || k.memory == unknownMemory
}

// A proof says whether the pages of a key show one moment.
type proof int

const (
	unproved proof = iota // the user may not WATCH
	unchanged
	changed
)

// readPages puts a key's members in the scratch file. length is how many it had at first.
func (r *redisSource) readPages(k *redisKey) (length int, _ proof, err error) {
	if err := r.begin(k); err != nil {
		return 0, changed, err
	}
	replies, err := r.exchange([]any{"UNWATCH"}, []any{"WATCH", k.name}, []any{redisTypes[k.kind].length, k.name})
	if err != nil {
		return 0, changed, err
	}
	watched := replies[1] == "OK"
	if length, err = redis.Int(replies[2], nil); err != nil {
		return 0, changed, err
	}
	var lastID string
	if k.kind == "stream" {
		length, lastID, err = r.readEnd(k.name)
	} else if k.memory/max(length, 1) > r.room/2 && k.memory != unknownMemory {
		err = flaw("the server lacks the room to send one of its members: raise its maxmemory")
	}
	if err == nil {
		err = r.fillScratch(k, r.pager(k, length, lastID))
	}
	if err != nil {
		return 0, changed, err
	}
	asked := time.Now()
	if replies, err = r.exchange([]any{"PTTL", k.name}, []any{"MULTI"}, []any{"EXEC"}); err == nil {
		err = k.takeDeadline(asked, replies[0], replies[0])
	}
	if err != nil || k.members != length {
		return length, changed, err
	}
	switch _, refused := replies[2].(redis.Error); {
	case k.kind == "stream": // entries never change, and none can be added before the last
		return length, unchanged, nil
	case !watched || refused:
		return length, unproved, nil
	case replies[2] == nil:
		return length, changed, nil
	}
	return length, unchanged, nil
}

// pageSize is how many members to ask for. It goes by their mean size, but the server must have room even if all are the widest.
func (r *redisSource) pageSize(k *redisKey, length int) int {
	size := min(pageBytes/(1+k.memory/max(length, 1)), mostMembersInPage)
	if r.mayLackRoom(k) {
		size = min(size, r.room/2/redisTypes[k.kind].widest)
	}
	return max(size, 1)
}

// pager gives a function for the next page. It stops at what the key had at first, so it need not outrun a writer.
func (r *redisSource) pager(k *redisKey, length int, lastID string) func() (_ []client.Member, more bool, _ error) {
	cursor, seen := "", nameSet{} // a scan may repeat a member
	return func() (members []client.Member, more bool, err error) {
		size := r.pageSize(k, length)
		switch k.kind {
		case "hash", "set":
			var texts []string
			cursor, texts, err = scanPage(r.conn.Do(map[string]string{"hash": "HSCAN", "set": "SSCAN"}[k.kind], k.name, cmp.Or(cursor, "0"), "COUNT", size))
			members = slices.DeleteFunc(k.membersIn(texts), func(m client.Member) bool { return seen.repeats(m.Name) })
			return members, cursor != "0" && len(seen) <= length, err
		case "stream": // old servers cannot leave out the start of a range
			members, err = r.page(k, "XRANGE", cmp.Or(cursor, "-"), lastID, "COUNT", size+1)
			if members = slices.DeleteFunc(members, func(m client.Member) bool { return m.Name == cursor }); len(members) > 0 {
				cursor = members[len(members)-1].Name
			}
		case "zset":
			members, err = r.page(k, "ZRANGE", k.members, k.members+size-1, "WITHSCORES")
		default:
			members, err = r.page(k, "LRANGE", k.members, k.members+size-1)
		}
		return members, len(members) > 0 && k.members+len(members) < length, err
	}
}

func (r *redisSource) page(k *redisKey, command string, args ...any) ([]client.Member, error) {
	reply, err := r.conn.Do(command, append([]any{k.name}, args...)...)
	if err != nil {
		return nil, err
	}
	return k.parse(reply)
}

func (r *redisSource) fillScratch(k *redisKey, next func() ([]client.Member, bool, error)) error {
	out := gob.NewEncoder(io.NewOffsetWriter(r.scratch, 0))
	for {
		members, more, err := next()
		if err != nil {
			return err
		}
		err = cmp.Or(k.take(members), r.findTimedFields([]*redisKey{k}, [][]client.Member{members}), out.Encode(members))
		if err != nil || !more {
			return err
		}
	}
}

func (r *redisSource) spoolScratch(k *redisKey) error {
	var failed error
	in := gob.NewDecoder(bufio.NewReader(fromStart(r.scratch)))
	err := r.spool(k, func(yield func(client.Member) bool) {
		for left := k.members; left > 0 && failed == nil; {
			var members []client.Member
			failed = in.Decode(&members)
			for _, m := range members {
				if left--; !yield(m) {
					return
				}
			}
		}
	})
	return cmp.Or(failed, err)
}

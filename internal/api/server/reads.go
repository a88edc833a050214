package server

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"atoll/internal/data/collection"
	"atoll/internal/data/phrase"
	"atoll/internal/data/record"
	"atoll/internal/data/refusal"
	"atoll/internal/role/cache"
	"atoll/internal/storage/store"
)

const errNoHistory = "STALE this node cannot read the key's history from its disk"

// A source has the keys of a read: the node's store, or what was fetched.
type source interface {
	Get(dst, key []byte) (value []byte, ok bool)
	GetMany(keys [][]byte, each func(value []byte, ok bool))
	GetInfos(keys [][]byte, each func(store.Info))
	Deadline(key []byte) (deadline int64, exists bool)
	Versions(keys [][]byte) []string
	Inspect(key []byte) store.Info
	Query(store.Query) (store.Page, error)
}

// fetched is the source of one command, with an Info for each of its keys.
type fetched struct {
	infos []store.Info
	age   time.Duration
	page  *cache.Page
}

func (f *fetched) Get(dst, _ []byte) ([]byte, bool) {
	if f.infos[0].Type != record.TypeString {
		return append(dst, record.AnyHead...), true
	}
	return append(dst, f.infos[0].Value...), f.infos[0].Exists
}

func (f *fetched) GetMany(_ [][]byte, each func([]byte, bool)) {
	for _, info := range f.infos {
		each(info.Text())
	}
}

func (f *fetched) GetInfos(_ [][]byte, each func(store.Info)) {
	for _, info := range f.infos {
		each(info)
	}
}

func (f *fetched) Versions([][]byte) (versions []string) {
	for _, info := range f.infos {
		versions = append(versions, info.Version)
	}
	return versions
}

func (f *fetched) Deadline([]byte) (int64, bool) { return f.infos[0].Deadline, f.infos[0].Exists }

func (f *fetched) Inspect([]byte) store.Info { return f.infos[0] }

func (f *fetched) Query(store.Query) (store.Page, error) { return f.page.Page, nil }

// atomic reports whether k is a read of several keys or members. WATCH shows none.
func (k *call) atomic() bool {
	return k.cmd.whole || len(k.cmd.keysOf(k.args)) > 1 && !k.cmd.frames || k.picks != nil && !k.picks.queries[0].Single()
}

// part is what k reads of its key's history, if it reads any.
func (k *call) part() store.Part {
	if k.cmd.history == nil {
		return store.Part{}
	}
	return k.cmd.history(k.args)
}

func countOnly([][]byte) store.Part { return store.Part{Count: true, Guards: true} }
func wholeList([][]byte) store.Part { return store.Part{} }

// onePage reads: key [after].
func onePage(args [][]byte) store.Part {
	if len(args) > 2 {
		return store.Part{Paged: true, After: string(args[2])}
	}
	return store.Part{Paged: true}
}

// readFrom keeps no hold on the source, so a copy that is given up can be freed.
// It reports false, with no reply, if k is a scan of the node's own copy that has met an overdue key,
// or a listing that must fetch its next page.
func (c *conn) readFrom(s source, k *call) (ok bool) {
	if c.source, ok = s, true; k.query != nil {
		ok = c.list(k)
	} else {
		k.cmd.run(c, k.args)
	}
	c.source = nil
	return ok
}

// answerFromStore replies from the node's own copy, or reports false if k must
// wait, or be fetched.
func (c *conn) answerFromStore(k *call) bool {
	if k.cmd.pick != nil && !c.picked(k) {
		c.out.Error(k.refusal)
		return true
	}
	b, atomic := c.server.backend, k.atomic()
	mark, intact := b.Intact()
	servable := k.is(peek) || c.holdsToken() && b.Fresh(c.now) && (intact || !atomic)
	if s := b.Store(); s != nil {
		if !servable {
			return c.refuseOrHold(k, "STALE ")
		}
		start, gate := len(c.out.Buf), b.Gate()
		tear := gate.Tear(atomic && !k.cmd.whole || k.picks != nil) // a snapshot is judged as its keys are read
		switch {
		case k.barred(gate, s) && k.query == nil && k.picks == nil && !k.cmd.whole: // the node's loop can pull its keys
			return c.fetchFirst(k)
		case k.barred(gate, s):
			c.fail(k, refusal.Of(refusal.OnItsWay).OfRead())
			return true
		case c.readsOverdue(k, s):
			return c.fetchFirst(k)
		case k.picks != nil:
			if !c.selectFrom(s, k, gate, tear) {
				return c.refuseOrHoldTorn(k, true, mark)
			}
		case tear != nil:
			c.readFrom(judged{s, tear}, k)
		case k.query == nil && k.cmd.history == nil:
			c.readFrom(s, k)
		case !c.readFrom(paced{s, c, k.part(), k.arrived + c.server.hold}, k):
			return c.fetchFirst(k)
		}
		if c.roster != c.server.logins.roster.Load() { // what it has read may have come after a revocation
			c.out.Buf = c.out.Buf[:start]
			c.sock.wake()
			return false
		}
		if tear != nil && tear.Torn(b.Seen()) {
			c.out.Buf = c.out.Buf[:start]
			return c.refuseOrHoldTorn(k, tear.Mending(), mark)
		}
		if after, _ := b.Intact(); after != mark && (atomic || k.picks != nil) {
			c.out.Buf = c.out.Buf[:start]
			return c.refuseOrHold(k, "STALE ")
		}
		if seen := b.Seen(); b.Store() == s {
			if k.is(read) {
				c.see(seen)
			}
			return true
		}
		c.out.Buf = c.out.Buf[:start] // the copy is gone, and seen may not cover it
	}
	c.unstarted = true
	return false
}

// lookupKey returns a key's value, which is valid until the next call. If the key is a collection, it replies instead.
func (c *conn) lookupKey(key []byte) (value []byte, ok, isString bool) {
	value, ok = c.source.Get(c.scratch[:0], key)
	if cap(value) > cap(c.scratch) && cap(value) <= 4<<10 {
		c.scratch = value
	}
	if !record.MayBeHead(value) {
		return value, ok, true
	}
	info := c.infoOf(key)
	if info.Type != record.TypeString {
		c.out.Error(errOtherType)
	}
	return info.Value, info.Exists, info.Type == record.TypeString
}

// infoOf reads a key's value, type and deadline.
func (c *conn) infoOf(key []byte) (info store.Info) {
	c.source.GetInfos([][]byte{key}, func(found store.Info) { info, info.Value = found, bytes.Clone(found.Value) })
	return info
}

func (c *conn) get(args [][]byte) {
	if value, ok, isString := c.lookupKey(args[1]); isString {
		c.out.Value(value, ok)
	}
}

// valueFields starts a map with so many fields beside the value. A collection's is nil, and it has a type.
func (c *conn) valueFields(info *store.Info, others int) {
	c.out.Map(1 + others + bit(info.Type != record.TypeString))
	c.out.Text("value")
	if c.out.Value(info.Text()); info.Type != record.TypeString {
		c.textField("type", info.Type.String())
	}
}

// mget builds a large reply only once it has room for it, so that the store is not locked while memory is found.
func (c *conn) mget(args [][]byte) {
	start := len(c.out.Buf)
	for room := smallReplyBytes; ; {
		size := valueOverhead
		c.out.Array(len(args) - 1)
		c.source.GetMany(args[1:], func(value []byte, ok bool) {
			if size += len(value) + valueOverhead; size <= room {
				c.out.Value(value, ok)
			}
		})
		if size <= room {
			return
		}
		c.out.Buf, room = c.out.Buf[:start], min(size+size/8, maxReplyBytes) // the values may grow meanwhile
		switch {
		case size > maxReplyBytes:
			c.out.Error(errReplyTooLarge)
			return
		case !c.reserve(room):
			c.out.Error(errNoRoomForReply)
			return
		}
	}
}

func (c *conn) exists(args [][]byte) {
	var n int64
	c.source.GetInfos(args[1:], func(info store.Info) {
		if info.Exists {
			n++
		}
	})
	c.out.Int(n)
}

func (c *conn) inspect(args [][]byte) {
	info := c.source.Inspect(args[1])
	if info.Partial {
		info.Err = errOnItsWay
	}
	if info.Err != nil && info.Err != cache.ErrHistoryUnknown && info.Err != store.ErrTooLong {
		c.refuseRead(info.Err)
		return
	}
	c.valueFields(&info, 2+bit(info.Deadline != 0))
	c.textField("version", info.Version)
	if c.out.Text("conflicts"); info.Err == nil {
		c.out.Int(int64(info.Count + len(info.Conflicts))) // a fetch may have brought the list instead
	} else {
		c.out.Null()
	}
	if info.Deadline != 0 {
		c.out.Text("expires_at_ms")
		c.writeDeadline(info.Deadline, atMilli)
	}
}

// history reads a key with its conflicts, and replies only if it cannot.
func (c *conn) history(command, key []byte) (store.Info, bool) {
	info := c.source.Inspect(key)
	if info.Err != nil {
		c.refuseRead(info.Err)
	} else if refusal := c.refusalToShow(command, info); refusal != "" {
		c.out.Error(refusal)
		return info, false
	}
	return info, info.Err == nil
}

// refuseRead words why a source gave no history or page.
func (c *conn) refuseRead(err error) {
	switch {
	case errors.Is(err, store.ErrHistory):
		c.out.Error(errNoHistory)
	case err == store.ErrNoSnapshot:
		c.out.Error("ERR " + err.Error())
	case err == store.ErrTooLong:
		c.out.Error(fmt.Sprintf("ERR %s: the limit is %d bytes, or %d on a cache; ATOLL.DUMP gives the conflicts in pages",
			phrase.ReplyTooLarge, maxReplyBytes, cache.MaxAnswerBytes))
	default:
		c.out.Error("STALE " + err.Error())
	}
}

func (c *conn) conflicts(args [][]byte) {
	if info, ok := c.history(args[0], args[1]); ok {
		c.listConflicts(info)
	}
}

func (c *conn) dump(args [][]byte) {
	if len(args) > 3 {
		c.out.Error(arityError("atoll.dump"))
	} else {
		c.dumpPage(args, 3)
	}
}

// dumpPage gives so many parts, five for a value with a deadline, six for a collection, or seven for a stock.
func (c *conn) dumpPage(args [][]byte, parts int) {
	info, ok := c.history(args[0], args[1])
	if !ok {
		return
	}
	kind := info.Type.String()
	if record.IsStock(info.Version) {
		parts, kind = 7, "stock"
	} else if info.Type != record.TypeString {
		parts = 6
	} else if info.Deadline != 0 {
		parts = 5
	}
	c.out.Array(parts)
	c.out.Value(info.Text())
	if c.listConflicts(info); info.More {
		c.out.Text(info.Conflicts[0].Version)
	} else {
		c.out.Null()
	}
	if parts > 3 {
		c.out.Int(int64(bit(info.Partial)))
	}
	if info.Deadline != 0 {
		c.writeDeadline(info.Deadline, atMeshMilli)
	} else if parts >= 6 {
		c.out.Null()
	}
	if parts >= 6 {
		c.out.Text(kind)
	}
	if parts == 7 {
		c.listUnits(info.Shares)
	}
}

func (c *conn) listConflicts(info store.Info) {
	c.out.Array(len(info.Conflicts))
	for _, loser := range info.Conflicts {
		if _, t, member := record.SplitMemberVersion(loser.Version); t == record.TypeString {
			c.out.Map(4)
		} else {
			c.out.Map(6)
			c.textField("type", t.String())
			c.textField("member", string(member))
		}
		c.out.Text("value")
		c.out.Value(loser.Value, !loser.Deleted)
		c.textField("version", loser.Version)
		c.textField("time", time.UnixMilli(c.server.backend.TimeOf(loser.Stamp)).UTC().Format("2006-01-02T15:04:05.000Z07:00"))
		c.textField("node", cmp.Or(loser.Node, c.server.backend.WriterName(loser.Writer)))
	}
}

// peek stands outside the session's promises: it needs no token and adds to none.
func (c *conn) peek(args [][]byte) {
	age, known := c.fetched.age, c.fetched.age >= 0
	if c.source != &c.fetched {
		if !c.server.backend.Status().Joined {
			c.out.Error("STALE this node has not yet caught up with its mesh")
			return
		}
		age, known = c.server.backend.Age(c.now) // first, so the value is at least this fresh
		if s, ok := c.source.(*store.Store); ok && c.server.backend.Gate().Bars(s, args[1:], false) {
			known = false
		}
	}
	info := c.infoOf(args[1])
	if s, ok := c.source.(*store.Store); ok {
		info.Found = s.Glimpse(info.Type, args[1])
	}
	if !c.user.Unlimited && !c.user.MayRun(readers[info.Type]) { // its name grants no more than a GET
		info.Found = nil
	}
	if c.valueFields(&info, 1+2*bit(info.Found != nil)); info.Found != nil {
		c.glimpseFields(info.Type, info.Found)
	}
	c.out.Text("age_ms")
	if known {
		c.out.Int(max(0, age.Milliseconds()))
	} else {
		c.out.Null()
	}
}

// glimpseFields gives a collection's size, and its first members with their values or scores.
func (c *conn) glimpseFields(t record.Type, found *collection.Found) {
	c.intField("size", found.Count)
	c.out.Text("members")
	c.out.Map(len(found.Members))
	for i, m := range found.Members {
		if t == record.TypeList {
			m.Name = fmt.Sprint(i)
		}
		c.out.Text(m.Name)
		c.out.Value(m.RowValue(t), true)
	}
}

func (c *conn) textField(name, value string) {
	c.out.Text(name)
	c.out.Text(value)
}

func (c *conn) intField(name string, value int64) {
	c.out.Text(name)
	c.out.Int(value)
}

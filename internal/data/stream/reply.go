package stream

import (
	"slices"

	"atoll/internal/api/resp"
	"atoll/internal/data/wire"
)

// A Reply is the answer to a command on one stream, in neither dialect of RESP.
type Reply struct {
	Refusal string
	// These are for a read that has found nothing, and may block.
	Resume   string // the ID to ask for in the place of $ or +
	Lagging  bool   // a merge may bring entries with no change of the key
	Withheld bool   // the copy has entries that the reader cannot be led to yet

	body []byte
}

// The items of a body.
const (
	textItem = iota
	intItem
	okItem
	nullItem
	noListItem
	listItem   // and how many items it has
	mapItem    // and how many pairs
	fieldsItem // packed
)

// Empty reports whether XREAD leaves the stream out.
func (r *Reply) Empty() bool { return len(r.body) == 0 && r.Refusal == "" }

// Encode is for ReadReply. The notes of IDs keep this on disk, so later releases must read it.
func (r *Reply) Encode() []byte {
	b := make([]byte, 0, len(r.Refusal)+len(r.Resume)+len(r.body)+4)
	return append(wire.AppendBool(wire.AppendBool(wire.AppendBytes(wire.AppendBytes(b, r.Refusal), r.Resume), r.Lagging), r.Withheld), r.body...)
}

// ReadReply gives a Reply that points into b.
func ReadReply(b []byte) Reply {
	r := wire.NewReader(b)
	reply := Reply{Refusal: r.Text(), Resume: r.Text(), Lagging: r.Bool(), body: r.Rest()}
	if rest := reply.body; beginsWithFlag(rest) {
		reply.Withheld, reply.body = rest[0] != 0, rest[1:]
	}
	return reply
}

// beginsWithFlag is false for a reply that an ID's note has kept from before disk format 8, where the body stood in the place of Withheld.
// A reply that is withheld has no body. And the only text that is a whole body is an entry's ID, which no other item is like.
func beginsWithFlag(rest []byte) bool {
	if len(rest) < 2 {
		return len(rest) == 1 && rest[0] <= 1
	}
	isID := len(rest) >= 2+len("0-0") && int(rest[1]) == len(rest)-2 && '0' <= rest[2] && rest[2] <= '9'
	return rest[0] == 0 && !isID
}

// Word writes the reply for a client.
func (r *Reply) Word(out *resp.Writer) {
	if r.Refusal != "" {
		out.Error(r.Refusal)
		return
	}
	fields := make([][]byte, 0, 8)
	for in := wire.NewReader(r.body); in.Len() > 0 && in.Err() == nil; {
		switch in.Byte() {
		case textItem:
			out.Bulk(in.Bytes())
		case intItem:
			out.Int(int64(in.Uint()))
		case okItem:
			out.Status("OK")
		case nullItem:
			out.Null()
		case noListItem:
			out.NullArray()
		case listItem:
			out.Array(int(in.Uint()))
		case mapItem:
			out.Map(int(in.Uint()))
		case fieldsItem:
			fields = unpackInto(fields[:0], in.Bytes())
			out.Array(len(fields))
			for _, field := range fields {
				out.Bulk(field)
			}
		}
	}
}

func (r *Reply) item(kind byte)           { r.body = append(r.body, kind) }
func (r *Reply) counted(kind byte, n int) { r.body = wire.AppendUint(append(r.body, kind), uint64(n)) }
func (r *Reply) list(n int)               { r.counted(listItem, n) }
func (r *Reply) int(n int)                { r.uint(uint64(n)) }
func (r *Reply) uint(n uint64)            { r.body = wire.AppendUint(append(r.body, intItem), n) }
func (r *Reply) text(text string)         { r.body = wire.AppendBytes(append(r.body, textItem), text) }

func (r *Reply) bool(is bool) {
	if is {
		r.int(1)
	} else {
		r.int(0)
	}
}

func (r *Reply) id(id ID) {
	r.body = wire.AppendBytes(append(slices.Grow(r.body, 2+maxIDBytes), textItem), id.append(make([]byte, 0, maxIDBytes)))
}

// field begins a pair of a map.
func (r *Reply) field(name string) *Reply { r.text(name); return r }

func (r *Reply) entry(id ID, fields []byte) {
	r.list(2)
	r.id(id)
	r.body = wire.AppendBytes(append(r.body, fieldsItem), fields)
}

// listOf makes a list of the items that fill gives, and counts.
func (r *Reply) listOf(fill func() int) {
	start := len(r.body)
	var head Reply
	head.list(fill())
	r.body = append(r.body, head.body...)
	copy(r.body[start+len(head.body):], r.body[start:])
	copy(r.body[start:], head.body)
}

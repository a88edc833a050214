package server

import (
	"slices"
	"strings"

	"atoll/internal/data/glob"
	"atoll/internal/storage/store"
)

// A window is the part of a scan that one page covers, for a user from whom some keys are hidden.
// Filtering the pages would not do: where each ends, and whether another follows, would spell out the hidden keys.
type window struct {
	asked glob.Set
	exact bool   // it is one key
	next  []byte // where the next window starts, if there is one
}

// hidesAny goes by the user's patterns alone, so it tells nothing of which keys exist.
func (c *conn) hidesAny(args [][]byte) {
	takesAll := func(rest string) bool { return rest != "" && strings.Trim(rest, "*") == "" }
	if slices.ContainsFunc(c.user.Reads, func(pattern string) bool { return slices.ContainsFunc(glob.After(pattern, string(args[1])), takesAll) }) {
		c.out.Int(0)
	} else {
		c.out.Int(1)
	}
}

// narrow keeps a scan within the first of the user's ranges of keys that it has yet to pass. It returns nil if there is no need.
func (c *conn) narrow(q *store.Query) *window {
	if c.user.ReadsAll() || !q.Listing.Sorted() {
		return nil
	}
	w, asked, from := &window{asked: q.Match, exact: true}, q.Match.Prefix(), string(q.From)
	ranges := slices.DeleteFunc(c.user.Readable.Ranges(), func(r glob.Range) bool {
		if r.Exact {
			return r.Prefix < from || !w.asked.Match([]byte(r.Prefix))
		}
		passed := r.Prefix < from && !strings.HasPrefix(from, r.Prefix)
		return passed || !strings.HasPrefix(r.Prefix, asked) && !strings.HasPrefix(asked, r.Prefix)
	})
	if len(ranges) == 0 {
		q.Match = glob.Set{}
		return w
	}
	if len(ranges) > 1 {
		w.next = []byte(ranges[1].Prefix)
	}
	first := ranges[0]
	if w.exact = first.Exact; !first.Whole || !strings.HasPrefix(asked, first.Prefix) {
		q.Match = first.Set
	}
	return w
}

// show leaves in a page only what was asked for, and leads on to the next window.
func (w *window) show(c *conn, page *store.Page) {
	page.Entries = slices.DeleteFunc(page.Entries, func(e store.Entry) bool { return !w.asked.Match(e.Key) || c.hides(e.Key) })
	if !page.More || w.exact {
		page.More, page.Next = w.next != nil, w.next
	}
}

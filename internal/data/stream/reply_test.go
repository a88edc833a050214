package stream

import (
	"reflect"
	"slices"
	"testing"
)

func TestAReplyIsReadInTheLayoutOfEachRelease(t *testing.T) {
	replies := []Reply{{}, {Refusal: "NOGROUP"}, {Resume: "1-1", Lagging: true}}
	add := func(fill func(r *Reply)) {
		var r Reply
		fill(&r)
		replies = append(replies, r)
	}
	for _, kind := range []byte{okItem, nullItem, noListItem} {
		add(func(r *Reply) { r.item(kind) })
	}
	for n := range 300 {
		add(func(r *Reply) { r.int(n) })
		add(func(r *Reply) { r.id(ID{uint64(n), uint64(n * n)}) })
		add(func(r *Reply) {
			for r.list(n); n > 0; n-- {
				r.item(nullItem)
			}
		})
	}
	for _, want := range replies {
		today := want.Encode()
		flag := len(today) - len(want.body) - 1
		for _, encoded := range [][]byte{today, slices.Delete(slices.Clone(today), flag, flag+1)} {
			got := ReadReply(encoded)
			if got.body = append([]byte(nil), got.body...); !reflect.DeepEqual(got, want) {
				t.Fatalf("%q is read as %+v, want %+v", encoded, got, want)
			}
		}
	}
	if withheld := (Reply{Withheld: true}); !ReadReply(withheld.Encode()).Withheld {
		t.Error("a reply is no longer withheld")
	}
}

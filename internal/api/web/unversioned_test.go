package web

import (
	"context"
	"fmt"
	"testing"

	"atoll/client"
	"atoll/internal/data/refusal"
)

// inMerge is a node that gives no version, and whose keys all have one type.
type inMerge string

func (inMerge) Inspect(context.Context, string) (client.Entry, error) {
	return client.Entry{}, fmt.Errorf("%w: %s", client.ErrStale, refusal.OnItsWay)
}

func (kind inMerge) DoMany(context.Context, ...[]any) []client.Reply {
	return []client.Reply{{Value: string(kind)}, {Value: int64(7000)}}
}

func TestOnlyACollectionIsReadWithoutItsVersion(t *testing.T) {
	for kind, served := range map[inMerge]bool{"hash": true, "stream": true, "string": false, "none": false} {
		if e, err := entryOf(t.Context(), kind, "k"); served != (err == nil) || served && (e.Type != string(kind) || e.ExpiresAt.Unix() != 7) {
			t.Errorf("a %s gives %+v, %v", kind, e, err)
		}
	}
}

package cache

import (
	"testing"

	"atoll/internal/data/collection"
)

func TestALongReadOfMembersPutsOffNoShortOne(t *testing.T) {
	var b budget
	var union, field, key job
	union.queries, field.queries = []*collection.Query{{Combine: collection.Union}}, []*collection.Query{nil, {By: collection.Name}}
	if b.charge(&union, collection.MaxWork); b.allows(&union) || !b.allows(&field) || !b.allows(&key) {
		t.Errorf("put off: the union %v, the field %v, the key %v", union.putOff, field.putOff, key.putOff)
	}
}

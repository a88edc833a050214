package recordtest

import (
	"atoll/internal/data/frontier"
	"atoll/internal/data/record"
)

// A NewCollection makes the states of the command that begins one, for tests that have no host.
type NewCollection struct {
	Type record.Type
	Key  []byte
	edit record.Edit
}

// Row is the record at dot that sets a member.
func (c *NewCollection) Row(name string, value []byte, dot frontier.Dot) (key []byte, row record.State) {
	if !c.edit.Adds {
		c.edit = record.Edit{Type: c.Type, First: dot, Left: true, Sure: true}
	}
	key = record.AppendRowKey(nil, c.Type, c.Key, name)
	row, _, _ = record.State{}.Apply(record.Op{Key: key, Value: value}, record.Write{Dot: dot})
	row, _ = new(record.State{}.Head()).Rejoined(record.State{}, row, &c.edit, &record.Op{}, dot)
	return key, row
}

// Head is the record at dot that follows the rows.
func (c *NewCollection) Head(dot frontier.Dot) record.State {
	open := record.OpenOp(c.Type, c.Key, 1)
	head, _ := new(record.State{}.Head()).Edited(record.State{}, &open, &c.edit, record.Write{Dot: dot})
	return head
}

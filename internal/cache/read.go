// Package cache lets a node serve apps without a whole copy of its own.
package cache

import (
	"time"

	"atoll/internal/frontier"
	"atoll/internal/store"
)

// A Read asks for keys as they are at one instant.
type Read struct {
	Keys      [][]byte
	Conflicts bool              // also get each key's version and history
	Peek      bool              // answer at once from what is known here, however old
	Need      frontier.Frontier // what the session has seen on other nodes
	Deadline  time.Duration     // on the boot clock
	Done      func(Answer)      // called once, on the node's loop; it must not block
}

// An Answer has an Info for each key of a Read, or says why it was refused.
type Answer struct {
	Infos   []store.Info
	Age     time.Duration // for Peek: how long ago the oldest of them was known to be fresh
	Refusal string
}

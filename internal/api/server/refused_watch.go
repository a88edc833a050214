package server

import "time"

// A WATCH that is refused spoils the next transaction, since its app may go on as if it had been served. But a library raises
// the error, and puts the connection back in its pool with no UNWATCH. The next app to borrow it must not pay for that.

// pooledAfter is a rest after which a library's connection is taken to have been lent anew.
const pooledAfter = time.Second

// followWatch takes the command after a WATCH, and each later one until the transaction ends.
func (c *conn) followWatch(tx *transaction, k *call) {
	if tx.justWatched && c.library && c.hadItsReplies() && tx.onlyRefused() {
		if tx.refused = tx.watched; c.now-c.repliedAt >= pooledAfter {
			tx.refused = nil
		}
		tx.watched, tx.size = nil, 0
	}
	tx.justWatched = false
	for i := 1; i < len(k.args) && len(tx.refused) > 0; i++ { // an app that goes on has a use for the key
		if _, has := tx.refused[string(k.args[i])]; has {
			delete(tx.refused, string(k.args[i]))
			tx.note(k.args[i])
		}
	}
}

// hadItsReplies reports whether the command being parsed came after all earlier ones were answered.
func (c *conn) hadItsReplies() bool {
	return c.parsed == 0 && len(c.queue) == 0 && c.unread() == 0 && c.arrived >= c.repliedAt
}

func (tx *transaction) onlyRefused() bool {
	for _, version := range tx.watched {
		if version != neverRead {
			return false
		}
	}
	return !tx.spoilt
}

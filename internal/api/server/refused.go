package server

import "strings"

var listCommands = strings.Fields(`lpush rpush lpushx rpushx lpop rpop lmpop blpop brpop blmpop lmove blmove rpoplpush brpoplpush
	llen lindex lrange lpos lset linsert lrem ltrim`)

// refusedByDesign is the error for one of Redis's commands that is missing on purpose, or "".
func refusedByDesign(name []byte) string {
	if named(name, listCommands...) {
		return "ERR unknown command '" + string(name) + "': there are no lists or job queues, since both sides of a split could pop the same item"
	}
	return ""
}

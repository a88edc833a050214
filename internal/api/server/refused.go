package server

import "strings"

var fieldExpiryCommands = strings.Fields(`hexpire hpexpire hexpireat hpexpireat httl hpttl hexpiretime hpexpiretime hpersist hgetex hsetex`)

// refusedByDesign is the error for one of Redis's commands that is missing on purpose, or "".
func refusedByDesign(name []byte) string {
	if named(name, fieldExpiryCommands...) {
		return "ERR unknown command '" + string(name) + "': a field has no deadline of its own; EXPIRE gives one to the whole hash"
	}
	if named(name, "xsetid") {
		return "ERR unknown command '" + string(name) + "': a stream has a last ID on each side of a split, so none can be set"
	}
	return ""
}

package core

import "fmt"

// Role says when a node keeps a whole copy.
type Role uint8

const (
	// RoleAuto keeps one if the node is among the best of its site.
	RoleAuto Role = iota
	// RoleKeeper always keeps one.
	RoleKeeper
	// RoleCache keeps one only when its island cannot do without.
	RoleCache
)

// ParseRole reads auto, keeper or cache.
func ParseRole(text string) (Role, error) {
	role, ok := map[string]Role{"auto": RoleAuto, "keeper": RoleKeeper, "cache": RoleCache}[text]
	if !ok {
		return 0, fmt.Errorf("the role is %q, and must be auto, keeper or cache", text)
	}
	return role, nil
}

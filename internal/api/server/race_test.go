//go:build race

package server

// The race detector makes the node about five times slower.
func init() { slowdown = 5 }

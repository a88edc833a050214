// Package faults holds only tests. They build the atoll command, run small
// meshes of it on loopback, break them as operators and machines do, and judge
// them by what clients get. -short skips them.
package faults

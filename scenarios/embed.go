// Package scenarios holds the scenario files that are built into the binary.
package scenarios

import "embed"

// Files holds each scenario as NAME.yaml.
//
//go:embed *.yaml
var Files embed.FS

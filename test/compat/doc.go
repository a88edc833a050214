// Package compat tests Atoll with stock Redis clients at their defaults, and
// compares its replies with Valkey's. It holds only tests. A test skips if its
// program is missing; test/compat/install fetches them all.
package compat

package recordtest

import (
	"flag"
	"testing"
)

// Main runs a package's tests on a fixed 400 histories each, so that a run repeats.
// The flags -rapid.seed (0 for a random one) and -rapid.checks still choose others.
func Main(m *testing.M) {
	for name, value := range map[string]string{"rapid.seed": "1", "rapid.checks": "400"} {
		if err := flag.Set(name, value); err != nil {
			panic(err)
		}
	}
	m.Run()
}

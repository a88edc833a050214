package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

const twoNodes = `
name: two-nodes
duration: 1s
sites:
  - {name: hq, nodes: 2, ram_gib: [64, 32], lan: {rtt: 1ms, mbit: 1000}}
`

func TestTheBackupOfEachReleaseRestoresWhole(t *testing.T) {
	// The new mesh has not met the writers, and a counter's version has gained its total since 0.1.0.
	changed := regexp.MustCompile(`"node":"[^"]*"|-97\b`)
	for _, name := range []string{"release-0.1.0", "release-0.2.0", "format4-final", "format5"} {
		t.Run(name, func(t *testing.T) {
			m, err := meshtest.Launch(twoNodes, false)
			meshtest.Must(t, err)
			defer m.Close()
			u, path := user{t, m.Addr("hq-0")}, "../../internal/storage/replica/testdata/"+name
			u.run("restore", path+".backup")
			for ending, command := range map[string]string{".values": "export - --format csv", ".conflicts": "conflicts --json"} {
				want, err := os.ReadFile(path + ending)
				meshtest.Must(t, err)
				if got := u.run(strings.Fields(command)...); changed.ReplaceAllString(got, "") != changed.ReplaceAllString(string(want), "") {
					t.Errorf("%s gives\n%s\nwant\n%s", command, got, want)
				}
			}
		})
	}
}

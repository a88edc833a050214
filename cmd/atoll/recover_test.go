package main

import (
	"path/filepath"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestAMeshOfEmptiedNodesPointsToRecover(t *testing.T) {
	m, err := meshtest.Launch(`{name: three, duration: 1s, sites: [{name: a, nodes: 3, ram_gib: [8, 4, 2], lan: {rtt: 1ms, mbit: 1000}}]}`, false)
	meshtest.Must(t, err)
	u, file := user{t, m.Addr("a-0")}, filepath.Join(t.TempDir(), "backup.atoll")
	u.run("set", "beds", "12")
	u.run("backup", file)
	m.Fault(t, "{do: kill, node: a}")
	m.Fault(t, "{do: start, node: a, disk: empty}")
	defer m.Fault(t, "{do: kill, node: a}")

	u.await("run atoll recover", "status")
	meshtest.Await(t, "a read's refusal to name the cause", func() bool {
		_, err := u.try("", "get", "beds", "--retry-for", "0s")
		return err != nil && strings.Contains(err.Error(), "no keeper")
	})
	u.expectFailure("atoll recover", "restore", file, "--retry-for", "1s")
	u.expectFailure("atoll recover", "import", fileWith(t, "beds.csv", "key,value\nbeds,12\n"), "--retry-for", "1s")
}

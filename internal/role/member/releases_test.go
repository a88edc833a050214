package member

import (
	"bytes"
	"os"
	"testing"

	"atoll/internal/storage/disk"
	"atoll/internal/storage/replica"
)

func TestTheSavedStateOfEachReleaseIsRead(t *testing.T) {
	for _, name := range []string{"release-0.1.0", "release-0.2.0", "format4-final", "format5"} {
		dir := t.TempDir()
		if err := os.CopyFS(dir, os.DirFS("../../storage/replica/testdata/"+name)); err != nil {
			t.Fatal(err)
		}
		secret, _ := os.ReadFile(dir + "/secret")
		fs, err := disk.OS(dir)
		if err != nil {
			t.Fatal(err)
		}
		defer fs.Close()
		r, err := replica.Open(replica.Config{FS: fs, Mesh: MeshID(bytes.TrimSpace(secret)), Node: "a-0"})
		if err != nil {
			t.Fatal(name, err)
		}
		m, err := parseMeta(r.Meta())
		if err != nil || !m.Member || !m.Joined || m.followed.None() || m.clock.Time == 0 || !bytes.Contains(m.peers, []byte("b-1")) {
			t.Errorf("%s: %+v, %v", name, m, err)
		}
	}
}

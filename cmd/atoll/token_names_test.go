package main

import (
	"errors"
	"io"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/secret"
	"atoll/internal/data/session"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
	"atoll/test/drill/meshtest"
)

func TestATokenOwesNothingToAGivenSecret(t *testing.T) {
	t.Parallel()
	const phrase = "tide and gull, wharf 81 by kelp"
	given, implied := fileWith(t, "given", phrase), secret.MeshOf([]byte(phrase))
	start := func(dir, id string, seeds ...*servingNode) *servingNode {
		args := append([]string{"--dir", dir, "--id", id, "--secret-file", given}, anyLoopbackPorts...)
		for _, n := range seeds {
			args = append(args, "--seed", n.mesh)
		}
		return serveNode(t, args...)
	}
	nameAt := func(n *servingNode) uint32 {
		t.Helper()
		text := user{t, n.Options().Addr}.ask("ATOLL.SESSION IFLOST")
		token, name, err := session.Parse([]byte(text))
		meshtest.Must(t, err)
		if name == 0 {
			t.Errorf("%s names no mesh", text)
		}
		if checked, _ := token.Checked([]string{implied.ID()}, 0, 0); name != implied.Token() && checked.Seal != 0 {
			t.Errorf("the secret gives the seal of %s", text)
		}
		return name
	}

	dirs := []string{t.TempDir(), t.TempDir()}
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dirs[0], "--id", "n0", "--secret-file", given)())
	founder := start(dirs[0], "n0")
	joiner := start(dirs[1], "n1", founder)
	name := nameAt(joiner)
	user{t, joiner.Options().Addr}.await("OK", "set", "beds", "12")
	if name == implied.Token() || nameAt(founder) != name {
		t.Fatalf("the nodes have the names %x and %x, and the secret gives %x", nameAt(founder), name, implied.Token())
	}
	founder.stop()
	joiner.stop()
	if joiner = start(dirs[1], "n1"); nameAt(joiner) != name {
		t.Fatalf("a restart has changed the name from %x to %x", name, nameAt(joiner))
	}

	// A mesh from before names were drawn has given out its tokens, so it keeps their name when it meets this one.
	old := t.TempDir()
	folder, err := disk.OS(old)
	meshtest.Must(t, err)
	meshtest.Must(t, member.Found(folder, "old", []byte(phrase)))
	meshtest.Must(t, folder.Close())
	elder := start(old, "old", joiner)
	eventually(t, "the older name", func() bool { return nameAt(joiner) == implied.Token() })
	for _, either := range []uint32{name, implied.Token()} {
		meshtest.Must(t, elder.Do(t.Context(), "ATOLL.SESSION", session.Token{}.Text(either)).Err())
	}
}

func TestANodeWithNoNameGivesNoTokenButReportsOnItself(t *testing.T) {
	t.Parallel()
	given := fileWith(t, "given", "tide and gull, wharf 81 by kelp")
	addr := serveNode(t, append([]string{"--dir", t.TempDir(), "--id", "n1", "--secret-file", given}, anyLoopbackPorts...)...).Options().Addr
	c, err := client.New(client.Options{Addrs: []string{addr}, RetryFor: -1, ReplyTimeout: time.Minute})
	meshtest.Must(t, err)
	defer c.Close()
	if _, err := c.Do(t.Context(), "GET", "beds"); !errors.Is(err, client.ErrStale) {
		t.Errorf("a read gave %v", err)
	}
	if _, err := c.Do(t.Context(), "SET", "beds", 7); !errors.Is(err, client.ErrTryAgain) {
		t.Errorf("a write gave %v", err)
	}
	for _, r := range c.DoMany(t.Context(), []any{"ping"}, []any{"INFO", "atoll"}, []any{"ATOLL.STATUS"}, []any{"ATOLL.MESH"}) {
		if r.Err != nil || r.Value == nil {
			t.Errorf("a report gave %v", r)
		}
	}
	if c.Token() != "" {
		t.Errorf("the session has the token %s", c.Token())
	}
}

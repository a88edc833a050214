package main

import (
	"bytes"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestChangingTheSecretKeepsDataAndTokens(t *testing.T) {
	if testing.Short() {
		t.Skip("six restarts")
	}
	ctx, dirs := t.Context(), []string{t.TempDir(), t.TempDir(), t.TempDir()}
	old := filepath.Join(dirs[0], secretFile)
	meshtest.Must(t, prepareAtoll(ctx, io.Discard, "init", "--dir", dirs[0], "--id", "n0")())
	var nodes []*servingNode
	start := func(dir, id string, args ...string) *servingNode {
		for _, n := range nodes {
			args = append(args, "--seed", n.mesh)
		}
		return serveNode(t, append(append(args, "--dir", dir, "--id", id), anyLoopbackPorts...)...)
	}
	ids := []string{"n0", "n1", "n2"}
	for i, dir := range dirs {
		nodes = append(nodes, start(dir, ids[i], "--secret-file", old))
	}
	settled := func(n *servingNode, members string) {
		t.Helper()
		user{t, n.Options().Addr}.await(members+" nodes", "status", "--wait", "30s")
	}
	settled(nodes[2], "3 of 3")
	session := nodes[2].Conn()
	meshtest.Must(t, session.Set(ctx, "beds", 12, 0).Err())
	token, err := session.Do(ctx, "ATOLL.SESSION").Text()
	meshtest.Must(t, err)

	var printed bytes.Buffer
	meshtest.Must(t, prepareAtoll(ctx, &printed, "new-secret", "--dir", dirs[0])())
	next := fileWith(t, "next", printed.String())
	for _, accepted := range []string{old, ""} {
		for i, dir := range dirs {
			nodes[i].stop()
			nodes[i] = start(dir, ids[i], "--secret-file", next, "--old-secret-file", accepted)
			settled(nodes[i], "3 of 3") // the mesh is never in two parts
		}
	}

	newcomer := start(t.TempDir(), "newcomer", "--secret-file", next)
	settled(newcomer, "4 of 4")
	session = newcomer.Conn()
	meshtest.Must(t, session.Do(ctx, "ATOLL.SESSION", token).Err())
	eventually(t, "the old value", func() bool { return session.Get(ctx, "beds").Val() == "12" })

	stolen := start(t.TempDir(), "stolen", "--secret-file", old)
	eventually(t, "a refusal", func() bool { return strings.Contains(stolen.log.String(), "another mesh's secret") })
	user{t, stolen.Options().Addr}.expectFailure("cannot serve", "status")
	eventually(t, "the status to give the cause", func() bool {
		out, _ := user{t, stolen.Options().Addr}.try("", "status")
		return strings.Contains(out, "Cannot link") && strings.Contains(out, "another mesh's")
	})

	foreign := fileWith(t, "foreign", "a secret that was made by hand")
	err = prepareAtoll(ctx, io.Discard, "serve", "--show-settings", "--dir", dirs[0], "--secret-file", foreign, "--old-secret-file", next)()
	if err == nil || !strings.Contains(err.Error(), "atoll new-secret") {
		t.Fatalf("a secret of another mesh: %v", err)
	}
}

func TestShowSettingsRefusesWhatAStartWould(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "alpha")())
	check := func(args ...string) error {
		return prepareAtoll(t.Context(), io.Discard, append([]string{"serve", "--show-settings", "--dir", dir}, args...)...)()
	}
	meshtest.Must(t, check())
	meshtest.Must(t, check("--id", "bravo", "--copy-of", "alpha"))
	meshtest.Must(t, check("--dir", filepath.Join(dir, "new"), "--id", "bravo", "--secret-file", filepath.Join(dir, secretFile)))
	for want, args := range map[string][]string{
		"--password-file": {"--resp", "0.0.0.0:6379"},
		"app port":        {"--resp", "127.0.0.1"},
		"mesh port":       {"--listen", "7379"},
		"TLS":             {"--tls-cert", "missing.pem", "--tls-key", "missing.pem"},
		"another mesh":    {"--secret-file", fileWith(t, "other", "a secret that was made by hand")},
		"--copy-of":       {"--id", "bravo"},
	} {
		if err := check(args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", args, err, want)
		}
	}
}

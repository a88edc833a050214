package main

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"atoll/internal/data/secret"
	"atoll/internal/data/session"
	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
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

	foreign := fileWith(t, "foreign", string(secret.First()))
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
		"another mesh":    {"--secret-file", fileWith(t, "other", string(secret.First()))},
		"--copy-of":       {"--id", "bravo"},
	} {
		if err := check(args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", args, err, want)
		}
	}
}

// successorOf is a file with what "atoll new-secret" makes of a secret.
func successorOf(t *testing.T, present string) string {
	var printed bytes.Buffer
	meshtest.Must(t, prepareAtoll(t.Context(), &printed, "new-secret", "--dir", t.TempDir(), "--secret-file", fileWith(t, "present", present))())
	return fileWith(t, "next", printed.String())
}

func TestNoNodeRunsWithAChosenSecretAndItsFolderGoesOnWithTheNext(t *testing.T) {
	t.Parallel()
	const phrase = "tide and gull, wharf 81 by kelp"
	dir, chosen, next := t.TempDir(), fileWith(t, "chosen", phrase), successorOf(t, phrase)
	folder, err := disk.OS(dir)
	meshtest.Must(t, err)
	meshtest.Must(t, errors.Join(member.Found(folder, "old", []byte(phrase)), folder.Close()))
	for _, args := range [][]string{
		{"init", "--dir", t.TempDir(), "--secret-file", chosen},
		{"recover", "--dir", dir, "--secret-file", chosen},
		{"serve", "--show-settings", "--dir", dir, "--secret-file", chosen},
	} {
		if err := prepareAtoll(t.Context(), io.Discard, append(args, "--id", "old")...)(); err == nil || !strings.Contains(err.Error(), "not made by atoll") {
			t.Errorf("%q gave %v", args, err)
		}
	}

	old := serveNode(t, append([]string{"--dir", dir, "--id", "old", "--secret-file", next, "--old-secret-file", chosen}, anyLoopbackPorts...)...)
	added := serveNode(t, append([]string{"--dir", t.TempDir(), "--id", "new", "--secret-file", next, "--seed", old.mesh}, anyLoopbackPorts...)...)
	app := user{t, old.Options().Addr}
	app.await("OK", "set", "beds", "12")
	token, name, err := session.Parse([]byte(app.ask("ATOLL.SESSION IFLOST")))
	meshtest.Must(t, err)
	guess := secret.MeshOf([]byte(phrase))
	if checked, _ := token.Checked(guess.ID(), 0, 0); name == guess.Token() || token.Seal == 0 || checked.Seal != 0 {
		t.Errorf("the chosen secret explains the name %x or the seal %x", name, token.Seal)
	}

	earlier := session.Token{}.Text(guess.Token())
	given, err := old.Conn().Do(t.Context(), "ATOLL.SESSION", earlier).Text()
	if _, name, _ = session.Parse([]byte(given)); err != nil || name != guess.Token() {
		t.Errorf("a token from before gave the name %x, %v", name, err)
	}
	if err := added.Do(t.Context(), "ATOLL.SESSION", earlier).Err(); err == nil {
		t.Error("a node with no old secret took that token")
	}
}

// A node signs its probes with the old secret too, so they would test guesses of it.
func TestAChosenOldSecretMakesNoLink(t *testing.T) {
	t.Parallel()
	const phrase = "tide and gull, wharf 81 by kelp"
	var f serveFlags
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	f.add(flags)
	meshtest.Must(t, flags.Parse([]string{"--dir", t.TempDir(), "--id", "a", "--secret-file", successorOf(t, phrase), "--old-secret-file", fileWith(t, "chosen", phrase)}))
	cfg, err := f.config(slog.New(slog.DiscardHandler))
	if meshtest.Must(t, err); len(cfg.OldSecret) > 0 || string(cfg.ChosenSecret) != phrase {
		t.Errorf("links take %q, and files %q", cfg.OldSecret, cfg.ChosenSecret)
	}
}

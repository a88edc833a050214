package main

import (
	"bufio"
	"io"
	"net"
	"os/exec"
	"syscall"
	"testing"

	"atoll/internal/drill/meshtest"
)

func TestANodeOutlivesTheReaderOfItsLog(t *testing.T) {
	binary, err := meshtest.Binary()
	meshtest.Must(t, err)
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "a")())
	serve := exec.CommandContext(t.Context(), binary, append([]string{"serve", "--dir", dir}, anyLoopbackPorts...)...)
	log, err := serve.StderrPipe()
	meshtest.Must(t, err)
	meshtest.Must(t, serve.Start())
	for lines := bufio.NewScanner(log); lines.Scan() && !listeningLine.MatchString(lines.Text()); {
	}
	log.Close()
	meshtest.Must(t, serve.Process.Signal(syscall.SIGTERM)) // it logs as it stops
	meshtest.Must(t, serve.Wait())
}

// Answers then come from another address than the one that was dialled.
func TestANodeOnAllInterfacesCanBeJoinedAtItsSecondAddress(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "a")())
	free, err := net.ListenPacket("udp", ":0") // the port must be free on every address
	meshtest.Must(t, err)
	_, port, _ := net.SplitHostPort(free.LocalAddr().String())
	second := "127.0.0.2:" + port
	free.Close()
	a := serveNode(t, append(anyLoopbackPorts, "--dir", dir, "--listen", ":"+port, "--advertise", second)...)
	b := serveNode(t, append(anyLoopbackPorts, "--dir", t.TempDir(), "--id", "b", "--secret-file", dir+"/"+secretFile, "--seed", second)...)
	eventually(t, "a write", func() bool { return b.Set(t.Context(), "beds", 12, 0).Err() == nil })
	eventually(t, "the write to spread", func() bool { return a.Get(t.Context(), "beds").Val() == "12" })
}

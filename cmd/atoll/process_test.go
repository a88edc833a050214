package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"

	"atoll/test/drill/meshtest"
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

// A stalledLog takes nothing while its lock is held.
type stalledLog struct {
	sync.Mutex
	meshtest.Transcript
}

func (l *stalledLog) Write(line []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.Transcript.Write(line)
}

func TestANodeStopsThoughNobodyReadsItsLog(t *testing.T) {
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "a")())
	var log stalledLog
	ctx, cancel := context.WithCancel(t.Context())
	run, ended := prepareAtoll(ctx, &log, append([]string{"serve", "--dir", dir}, anyLoopbackPorts...)...), make(chan error, 1)
	go func() { ended <- run() }()
	eventually(t, "the ports", func() bool { return listeningLine.MatchString(log.String()) })
	log.Lock()
	defer log.Unlock()
	cancel()
	eventually(t, "the end", func() bool { return len(ended) > 0 })
}

func TestALogQueueCountsWhatItDrops(t *testing.T) {
	var log stalledLog
	dropped := make(chan int64, 1)
	log.Lock()
	q := newLogQueue(&log, func(lines int64) { dropped <- lines })
	defer q.close()
	for range 2 * maxQueuedLines {
		q.Write([]byte("x"))
	}
	log.Unlock()
	if lost := <-dropped; int(lost)+len(log.String()) != 2*maxQueuedLines {
		t.Errorf("%d lines came, and %d count as lost", len(log.String()), lost)
	}
}

func TestConnectionsLeaveOpenFilesForTheDisk(t *testing.T) {
	binary, err := meshtest.Binary()
	meshtest.Must(t, err)
	dir := t.TempDir()
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--dir", dir, "--id", "a")())
	const files = 256
	var log meshtest.Transcript
	serve := exec.CommandContext(t.Context(), "sh", append([]string{"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "-", binary, "serve", "--dir", dir}, anyLoopbackPorts...)...)
	serve.Stderr = &log
	meshtest.Must(t, serve.Start())
	t.Cleanup(func() { _ = serve.Wait() })
	eventually(t, "the ports", func() bool { return listeningLine.MatchString(log.String()) })
	for _, port := range listeningLine.FindStringSubmatch(log.String())[2:] {
		for range files {
			conn, err := net.Dial("tcp", port)
			meshtest.Must(t, err)
			defer conn.Close()
		}
	}
	time.Sleep(500 * time.Millisecond)
	if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", serve.Process.Pid)); err != nil || len(open) > files-64 {
		t.Errorf("the node has %d of %d files open (%v)", len(open), files, err)
	}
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

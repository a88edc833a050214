package server

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"atoll/internal/disk"
)

func folderAt(t *testing.T, dir string) disk.FS {
	folder, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	return folder
}

// afterKill starts a server on what a kill would leave of a folder now.
func afterKill(t *testing.T, dir string) *fake {
	left := filepath.Join(t.TempDir(), "left")
	if err := os.CopyFS(left, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return start(t, Config{Folder: folderAt(t, left)})
}

func TestAResendIsKnownAfterAKill(t *testing.T) {
	const resent = "-UNCERTAIN w:resent ..."
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir)})
	f.dial().script("INCR answered", ":1")
	f.giveUp("INCR abandoned")
	shared := f.dial()
	shared.send("INCR a")
	f.awaitOps(2)
	shared.send("INCR b", "INCR c")
	f.awaitOps(4)
	for range 2 {
		r := f.takeWaiting()
		f.mu.Lock()
		f.saveLocked(r)
		f.mu.Unlock()
	}
	shared.expect(":1")
	f.dial().send("INCR d", "INCR e")
	f.awaitOps(4)
	f.server.attempts.file.flush()

	next := afterKill(t, dir)
	next.dial().script("INCR answered", ":1")
	next.dial().script("INCR abandoned", resent)
	next.dial().script("INCR b", resent, "INCR c", resent, "INCR new", ":1")
	next.dial().script("INCR d", resent, "INCR e", resent)
	next.dial().script("INCR d", ":1", "INCR e", ":1")
}

// A hungFolder makes no file until it is closed.
type hungFolder struct {
	disk.FS
	closed chan struct{}
}

func (h hungFolder) Reopen(string) (disk.File, error) { return nil, os.ErrNotExist }

func (h hungFolder) Create(string) (disk.File, error) {
	<-h.closed
	return nil, os.ErrClosed
}

func TestAHungDiskHoldsUpOneIncrement(t *testing.T) {
	folder := hungFolder{closed: make(chan struct{})}
	defer close(folder.closed)
	c := start(t, Config{Folder: folder}).dial()
	within(t, slotWait, 50*slotWait, func() {
		for range 100 {
			c.send("INCR a")
			c.expect(":...")
		}
	})
}

func TestAPipelineThatAStopCutsIsKnownToTheNextProcess(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir)})
	cut, whole := f.dial(), f.dial()
	whole.script("INCR whole", ":1")
	cut.Write(append(encode("INCR a", "INCR b"), "*2\r\n"...))
	cut.expect(":1", ":1")
	f.server.each((*conn).stop)
	cut.expect("EOF")
	whole.expect("EOF")
	f.server.attempts.file.flush()

	next := afterKill(t, dir)
	next.dial().script("INCR a", "-UNCERTAIN w:resent ...", "INCR b", "-UNCERTAIN w:resent ...", "INCR c", ":1")
	next.dial().script("INCR whole", ":1")
}

// The node cannot tell where one pipeline ended, so the next process must know each of the parts as a start.
func TestAStopThatCutsAConnectionsSecondPipelineLeavesItsStart(t *testing.T) {
	const parts = 3 * startsPerSlot
	part := func(i int) (commands []string) {
		for j := range wholeBytes / 16 {
			commands = append(commands, fmt.Sprintf("INCR %d:%d", i, j))
		}
		return commands
	}
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir), Timeout: time.Minute})
	cut := f.dial()
	for i := range parts {
		cut.send(part(i)...)
		cut.tally(len(part(i)))
	}
	cut.Write(append(encode("INCR last"), "*2\r\n"...))
	cut.expect(":1")
	f.server.each((*conn).stop)
	cut.expect("EOF")
	f.server.attempts.file.flush()

	for second := range parts {
		var again []string
		for i := second; i < parts; i++ {
			again = append(again, part(i)...)
		}
		c := afterKill(t, dir).dial()
		c.send(append(again, "INCR last")...)
		if got := c.tally(len(again) + 1); got[":"] > 0 {
			t.Errorf("a resend from part %d got %v", second, got)
		}
	}
}

// awaitSaved waits until a kill would leave something, or nothing.
func (f *fake) awaitSaved(some bool) {
	file := &f.server.attempts.file
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		file.mu.Lock()
		used := len(file.free) < len(file.table)/slotBytes
		file.mu.Unlock()
		if used == some {
			file.flush()
			return
		}
	}
	f.t.Fatalf("the file never came to have attempts: %v", some)
}

func TestAReplyThatWasNeverDeliveredIsInDoubtAfterAKillOrAStop(t *testing.T) {
	for _, stops := range []bool{false, true} {
		dir := t.TempDir()
		f := start(t, Config{Folder: folderAt(t, dir)})
		f.stall()
		c := f.dial()
		c.send("INCR a")
		f.awaitOps(1)
		dropInput(t, c.TCPConn)
		f.resume()
		if time.Sleep(2 * nextPartWait); stops {
			f.server.drain()
		}
		f.awaitSaved(true)
		afterKill(t, dir).dial().script("INCR a", "-UNCERTAIN w:resent ...")
	}
}

// The clock stands still, so that the next part is never overdue.
func TestAKillBetweenThePartsOfAPipelineLeavesItAsOneAttempt(t *testing.T) {
	now := time.Hour
	all := attempts{now: func() time.Duration { return now }}
	dir, stop := t.TempDir(), make(chan struct{})
	defer close(stop)
	if err := all.open(folderAt(t, dir), stop); err != nil {
		t.Fatal(err)
	}
	defer all.close()
	ours, _ := connectedSockets(t)
	sock, _ := newSocket(ours, time.Minute)
	tr := all.follow(1, sock, new(lead))
	defer all.forget(1)
	const parts = 20
	for i := range int64(parts) {
		all.addStart(tr, outset{extent: extent{increments: i}, key: uint64(i + 1)})
	}
	all.record(1, func() { tr.counted, tr.owed, tr.repliedAt = extent{increments: parts}, false, now })
	all.file.flush()

	next := afterKill(t, dir)
	next.dial().script("PING", "+PONG")
	left := &next.server.attempts
	left.update(func() {
		if first := left.byKey[1]; len(left.byKey) != parts || len(first) != 1 || len(first[0].starts) != parts {
			t.Errorf("it has %v", left.byKey)
		}
	})
}

func TestAPipelineThatHasEndedLeavesNothingForAKill(t *testing.T) {
	f := start(t, Config{Folder: folderAt(t, t.TempDir())})
	c := f.dial()
	c.send(slices.Repeat([]string{"INCR a"}, 40)...)
	c.tally(40)
	f.awaitSaved(false)
}

func TestAReplyThatABusyAppMayNotHaveReadIsInDoubtAfterAKill(t *testing.T) {
	for overlaps, want := range map[bool]string{true: "-UNCERTAIN w:resent ...", false: ":1"} {
		dir := t.TempDir()
		f := start(t, Config{Folder: folderAt(t, dir), Timeout: time.Minute, leastTimeout: 10 * time.Second})
		c := f.dial()
		c.script("CLIENT SETINFO LIB-NAME ioredis", "+OK")
		if overlaps {
			f.stall()
			c.send("SET a 1")
			f.awaitOps(1)
			c.send("SET b 1")
			f.awaitOps(2)
			f.resume()
			c.tally(2)
		}
		for i := range 2 * tidyEvery {
			c.script(fmt.Sprint("INCR k", i), ":1")
		}
		c.script("INCR unread", ":1", "INCR last", ":1")
		time.Sleep(nextPartWait + 2*ackPoll)
		f.awaitSaved(overlaps)
		afterKill(t, dir).dial().script("INCR k0", ":1")
		again := afterKill(t, dir).dial()
		again.send("INCR unread", "INCR last", "INCR new")
		again.expect(want, want, ":1")
	}
}

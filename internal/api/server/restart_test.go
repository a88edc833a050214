package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"atoll/internal/api/guard"
	"atoll/internal/storage/disk"
)

func folderAt(t *testing.T, dir string) disk.FS {
	folder, err := disk.OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { folder.Close() })
	return folder
}

const sameBoot = "same"

// sweptBy is long enough for a reply to be acked, and for the log to say so.
const sweptBy = 200 * time.Millisecond

// afterKill starts a server on what a kill would leave of a folder now.
func afterKill(t *testing.T, dir string) *fake {
	left := filepath.Join(t.TempDir(), "left")
	if err := os.CopyFS(left, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	return start(t, Config{Folder: folderAt(t, left), Boot: sameBoot})
}

func TestAResendIsKnownAfterAKill(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot})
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
	time.Sleep(sweptBy)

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

func (h hungFolder) Open(string) (disk.File, error) { return nil, os.ErrNotExist }

func (h hungFolder) Reopen(string) (disk.File, error) { return nil, os.ErrNotExist }

func (h hungFolder) Create(string) (disk.File, error) {
	<-h.closed
	return nil, os.ErrClosed
}

func TestAHungDiskHoldsUpOneIncrement(t *testing.T) {
	folder := hungFolder{closed: make(chan struct{})}
	defer close(folder.closed)
	c := start(t, Config{Folder: folder}).dial()
	within(t, guard.LogWait, 50*guard.LogWait, func() {
		for range 100 {
			c.send("INCR a")
			c.expect(":...")
		}
	})
}

func TestAPipelineThatAStopCutsIsKnownToTheNextProcess(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot})
	cut, whole := f.dial(), f.dial()
	whole.script("INCR whole", ":1")
	cut.Write(append(encode("INCR a", "INCR b"), "*2\r\n"...))
	cut.expect(":1", ":1")
	f.server.each((*conn).stop)
	cut.expect("EOF")
	whole.expect("EOF")
	time.Sleep(sweptBy)

	next := afterKill(t, dir)
	next.dial().script("INCR a", resent, "INCR b", resent, "INCR c", ":1")
	next.dial().script("INCR whole", ":1")
}

// The node cannot tell where one pipeline ended, so the next process must know each of the parts as a start.
func TestAStopThatCutsAConnectionsSecondPipelineLeavesItsStart(t *testing.T) {
	const parts = 12
	part := func(i int) (commands []string) {
		for j := range wholeBytes / 16 {
			commands = append(commands, fmt.Sprintf("INCR %d:%d", i, j))
		}
		return commands
	}
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot, Timeout: time.Minute})
	cut := f.dial()
	for i := range parts {
		cut.send(part(i)...)
		cut.tally(len(part(i)))
	}
	cut.Write(append(encode("INCR last"), "*2\r\n"...))
	cut.expect(":1")
	f.server.each((*conn).stop)
	cut.expect("EOF")
	time.Sleep(sweptBy)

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

func TestAReplyThatWasNeverDeliveredIsInDoubtAfterAKillOrAStop(t *testing.T) {
	for _, stops := range []bool{false, true} {
		dir := t.TempDir()
		f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot})
		f.stall()
		c := f.dial()
		c.send("INCR a")
		f.awaitOps(1)
		dropInput(t, c.TCPConn)
		f.resume()
		if time.Sleep(2 * nextPartWait); stops {
			f.server.drain()
		}
		time.Sleep(sweptBy)
		afterKill(t, dir).dial().script("INCR a", resent)
	}
}

func TestAReplyThatABusyAppMayNotHaveReadIsInDoubtAfterAKill(t *testing.T) {
	for overlaps, want := range map[bool]string{true: resent, false: ":1"} {
		dir := t.TempDir()
		f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot, Timeout: time.Minute})
		c := f.dial()
		c.script("CLIENT SETINFO LIB-NAME ioredis", "+OK")
		if overlaps {
			f.stall()
			c.send("INCR a")
			f.awaitOps(1)
			c.send("INCR b")
			f.awaitOps(2)
			f.resume()
			c.tally(2)
		}
		for i := range 32 {
			c.script(fmt.Sprint("INCR k", i), ":1")
		}
		c.script("INCR unread", ":1", "INCR last", ":1")
		time.Sleep(sweptBy)
		other, both, last := afterKill(t, dir), afterKill(t, dir), afterKill(t, dir)
		other.dial().script("INCR k0", ":1")
		both.dial().script("INCR unread", resent, "INCR last", resent, "INCR new", ":1")
		last.dial().script("INCR last", want)
	}
}

func TestSmallPartsAndUnreadRepliesAreInDoubtAfterAKillOrAStop(t *testing.T) {
	for _, stops := range []bool{false, true} {
		dir := t.TempDir()
		f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot})
		c := f.dial()
		for _, part := range []string{"INCR a", "INCR b"} {
			c.send(part)
			time.Sleep(sweptBy / 2)
		}
		if stops {
			f.server.drain()
			time.Sleep(sweptBy)
		}
		afterKill(t, dir).dial().script("INCR a", resent, "INCR b", resent, "INCR c", ":1")
	}
}

func TestAPipelineThatHasEndedLeavesNothingForAKill(t *testing.T) {
	dir, pipeline := t.TempDir(), slices.Repeat([]string{"INCR a"}, 40)
	c := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot}).dial()
	c.send(pipeline...)
	c.tally(len(pipeline))
	time.Sleep(clientTimeout + sweptBy)
	next := afterKill(t, dir).dial()
	if next.send(pipeline...); next.tally(len(pipeline))[":"] != len(pipeline) {
		t.Error("a new pipeline was refused")
	}
}

func TestAKillCostsAClientThatWaitsForEachReplyOnlyItsLastIncrement(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir), Boot: sameBoot})
	c := f.dial()
	for range 30_000 { // so the log starts again
		c.SetDeadline(time.Now().Add(20 * time.Second)) // for each reply, since the machine decides how long all take
		c.script("INCR a", ":...")
	}
	f.stall()
	c.send("INCR a")
	f.awaitOps(1)
	next := afterKill(t, dir).dial()
	next.script("INCR a", resent)
	next.script("INCR a", ":1")
}

// A syncedFolder has only what would outlast a power cut.
type syncedFolder struct {
	disk.FS
	synced disk.FS
}

type syncedFile struct {
	disk.File
	name   string
	synced disk.FS
}

func (s syncedFolder) Create(name string) (disk.File, error) {
	file, err := s.FS.Create(name)
	return syncedFile{file, name, s.synced}, err
}

func (s syncedFile) Sync() error {
	size, _ := s.Size()
	data := make([]byte, size)
	_, _ = s.ReadAt(data, 0)
	_ = s.synced.Remove(s.name)
	file, err := s.synced.Create(s.name)
	if err == nil {
		defer file.Close()
		_, err = file.WriteAt(data, 0)
	}
	return err
}

func TestAResendIsKnownAfterAPowerCut(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: syncedFolder{folderAt(t, t.TempDir()), folderAt(t, dir)}, Boot: "first"})
	f.stall()
	f.dial().send("INCR beds")
	f.awaitOps(1)
	time.Sleep(sweptBy)
	next := afterKill(t, dir)
	next.dial().script("INCR cots", ":1")
	next.dial().script("INCR beds", resent)
	next.dial().script("INCR beds", ":1")
}

func TestAStopBeforeARebootLeavesNoAnsweredIncrementInDoubt(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: syncedFolder{folderAt(t, t.TempDir()), folderAt(t, dir)}, Boot: "first"})
	f.dial().script("INCR beds", ":1")
	f.server.drain()
	f.server.resends.Close()
	time.Sleep(sweptBy)
	afterKill(t, dir).dial().script("INCR beds", ":1")
}

// A container may hide the boot ID. The unsynced log then says nothing of the increment.
func TestAPowerCutIsAllowedForIfTheBootHasNoID(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: folderAt(t, dir)})
	f.dial().script("INCR beds", ":1")
	time.Sleep(sweptBy)
	early, err := os.ReadFile(filepath.Join(dir, "unanswered"))
	f.stall()
	f.dial().send("INCR beds")
	f.awaitOps(1)
	time.Sleep(sweptBy)
	defer f.resume()
	left := filepath.Join(t.TempDir(), "left")
	if err := errors.Join(err, os.CopyFS(left, os.DirFS(dir)), os.WriteFile(filepath.Join(left, "unanswered"), early, 0o600)); err != nil {
		t.Fatal(err)
	}
	start(t, Config{Folder: folderAt(t, left)}).dial().script("INCR beds", resent)
}

func TestNoOtherIncrementTakesAResendsPlaceAfterAPowerCut(t *testing.T) {
	dir := t.TempDir()
	f := start(t, Config{Folder: syncedFolder{folderAt(t, t.TempDir()), folderAt(t, dir)}, Boot: "first"})
	f.stall()
	f.dial().send("INCR beds")
	f.awaitOps(1)
	time.Sleep(sweptBy)
	next := afterKill(t, dir)
	f.resume()
	for i := range 500 {
		other := next.dial()
		other.send(fmt.Sprint("INCR cots", i))
		other.reply()
		other.Close()
	}
	next.dial().script("INCR beds", resent)
}

package disk

import (
	"os"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Each wake-up of a starved thread in the middle of its sync holds up the disk's other writers.
func TestASyncOfTheSmallStateWakesItsThreadOnce(t *testing.T) {
	context, ok := aioContexts.take()
	if !ok {
		t.Skip("this kernel has no asynchronous I/O")
	}
	aioContexts.put(context)
	dir := t.TempDir()
	fs, err := OS(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer fs.Close()
	if err := os.WriteFile(dir+"/meta", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := fs.Reopen("meta")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	sleeps := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
			t.Fatal(err)
		}
		return usage.Nvcsw
	}
	fewest := int64(100) // Go's runtime adds some of its own
	for range 50 {
		if err := writeAt(file, make([]byte, 1<<20), 0); err != nil {
			t.Fatal(err)
		}
		before := sleeps()
		if err := file.Sync(); err != nil {
			t.Fatal(err)
		}
		if fewest = min(fewest, sleeps()-before); fewest <= 1 {
			return
		}
	}
	t.Errorf("the thread slept at least %d times in each sync", fewest)
}

func TestASyncThatTheKernelRefusesIsAnError(t *testing.T) {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer in.Close()
	defer out.Close()
	if err := (aioFile{osFile{out}}).Sync(); err == nil {
		t.Error("a pipe was synced")
	}
}

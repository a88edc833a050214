package disk

import (
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An aioFile has a kernel thread do its syncs, by Linux's asynchronous I/O.
//
// Linux lets about 16 writes wait for a disk, and gives each free place to the thread that has queued longest. A thread
// that is short of processor time keeps that place empty until it runs. A few hundred such nodes on one machine, each saving
// its small state once a second, then hold up every other sync for seconds (journal/bugs/starved-caches-hung-the-disk.md).
type aioFile struct{ osFile }

const aioFdatasync = 3 // IOCB_CMD_FDSYNC

// An aioRequest is the kernel's iocb.
type aioRequest struct {
	_      [2]uint64
	opcode uint16
	_      int16
	fd     uint32
	_      [5]uint64
}

// An aioEvent is its io_event.
type aioEvent struct {
	_      [2]uint64
	result int64
	_      int64
}

// Sync is an ordinary one where the kernel does not offer the other kind.
func (f aioFile) Sync() error {
	context, ok := aioContexts.take()
	if !ok {
		return f.osFile.Sync()
	}
	// The kernel follows a pointer to a pointer, so the request must not be on a stack that can move.
	request := &aioRequest{opcode: aioFdatasync, fd: uint32(f.Fd())}
	var pin runtime.Pinner
	pin.Pin(request)
	defer pin.Unpin()
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&request))); errno != 0 {
		aioContexts.put(context)
		return f.osFile.Sync()
	}
	var event aioEvent
	for {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
		if errno == unix.EINTR || errno == 0 && count == 0 {
			continue
		}
		if errno == 0 { // otherwise the context is not used again, since its event may yet come
			aioContexts.put(context)
			errno = unix.Errno(-event.result)
		}
		if errno != 0 {
			return &os.PathError{Op: "sync", Path: f.Name(), Err: errno}
		}
		return nil
	}
}

// A contextPool has the idle contexts. Each serves one sync at a time, and lasts as long as the process, since freeing one is slow.
type contextPool struct {
	mu   sync.Mutex
	idle []uintptr
}

var aioContexts contextPool

func (p *contextPool) take() (context uintptr, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		context, p.idle = p.idle[last], p.idle[:last]
		return context, true
	}
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0)
	return context, errno == 0
}

func (p *contextPool) put(context uintptr) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, context)
}

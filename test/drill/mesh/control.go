package mesh

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"atoll/test/drill/scenario"
)

// One connection to DIR/control.sock carries one JSON request and its reply.

type faultRequest struct {
	Event string `json:"event"`
}

type faultReply struct {
	Event string `json:"event,omitempty"` // with its nodes resolved
	Error string `json:"error,omitempty"`
}

// viaControlPath reaches the socket through a descriptor of its folder,
// because a socket's path may not pass 107 bytes.
func viaControlPath[T any](dir string, use func(network, path string) (T, error)) (result T, err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return result, err
	}
	defer folder.Close()
	return use("unix", fmt.Sprintf("/proc/self/fd/%d/%s", folder.Fd(), controlFile))
}

// Fault applies an event to the mesh that runs in dir with Options.Faults. It
// returns once the event is in force, and gives it with its nodes resolved.
func Fault(ctx context.Context, dir, event string) (string, error) {
	conn, err := viaControlPath(dir, net.Dial)
	if errors.Is(err, os.ErrPermission) {
		return "", fmt.Errorf("the mesh in %s belongs to another user", dir)
	} else if err != nil {
		return "", fmt.Errorf("no mesh is up in %s; start one with: atoll up --dir %s", dir, dir)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var reply faultReply
	if err = json.NewEncoder(conn).Encode(faultRequest{event}); err == nil {
		err = json.NewDecoder(conn).Decode(&reply)
	}
	if err != nil {
		return "", fmt.Errorf("the mesh gave no answer: %w", err)
	}
	if reply.Error != "" {
		return "", errors.New(reply.Error)
	}
	return reply.Event, nil
}

func (m *Mesh) listenForFaults() error {
	if !m.opts.Faults {
		return nil
	}
	if err := m.MarkZero(); err != nil {
		return err
	}
	listener, err := viaControlPath(m.opts.Dir, net.Listen)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", m.path(controlFile), err)
	}
	listener.(*net.UnixListener).SetUnlinkOnClose(false) // that path has lapsed
	m.control = listener
	go func() {
		for m.ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go m.serveFault(conn)
			} else {
				time.Sleep(50 * time.Millisecond) // closed, or out of descriptors
			}
		}
	}()
	return os.Chmod(m.path(controlFile), 0o600)
}

func (m *Mesh) serveFault(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	var request faultRequest
	var reply faultReply
	err := json.NewDecoder(io.LimitReader(conn, 1<<20)).Decode(&request)
	if err == nil {
		reply.Event, err = m.fault(request.Event)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(reply) // the caller may have left
}

func (m *Mesh) fault(text string) (string, error) {
	e, err := m.scenario.ParseEvent(text)
	if err != nil {
		return "", err
	}
	if e.Do == scenario.DoRate {
		return "", errors.New("a rate event changes a drill's load, and this mesh has none")
	}
	crashes := len(m.Crashed())
	resolved, ended, err := m.apply([]scenario.Event{e})
	if err != nil {
		return "", err
	}
	var lines []string
	for i, e := range resolved {
		lines = append(lines, e.String())
		fmt.Fprintf(m.opts.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), e)
		switch {
		case e.Do == scenario.DoSwap && ended[i] != nil:
			<-ended[i]
		case e.Do == scenario.DoStart && err == nil:
			err = m.awaitListening(m.scenario.NodeIndex(e.Node), crashes)
		}
	}
	return strings.Join(lines, "\n"), err
}

// awaitListening waits until a started node takes connections. It need not
// serve, since it may be cut off.
func (m *Mesh) awaitListening(node, earlierCrashes int) error {
	n := m.nodes[node]
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if conn, err := net.DialTimeout("tcp", n.RESP, time.Second); err == nil {
			return conn.Close()
		}
		for _, crash := range m.Crashed()[earlierCrashes:] {
			if crash.Node == n.ID {
				return crash
			}
		}
		if m.ctx.Err() != nil {
			return errClosed
		}
	}
	return fmt.Errorf("%s has started, but takes no connections after a minute", n.ID)
}

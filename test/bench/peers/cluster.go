package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	startWait  = 30 * time.Second
	answerWait = 2 * time.Minute
	logTail    = 1500
)

// A cluster is one system's processes and their folder.
type cluster struct {
	ctx       context.Context
	dir       string
	progress  io.Writer
	processes []*exec.Cmd
	entrances []entrance // the first takes the fill
}

func (c *cluster) logPath(i int) string { return filepath.Join(c.dir, fmt.Sprintf("%d.log", i)) }

// spawn starts a process that ends with the cluster, or with this program.
func (c *cluster) spawn(program string, args ...string) (pid int, err error) {
	log, err := os.Create(c.logPath(len(c.processes)))
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd := exec.CommandContext(c.ctx, program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) } // Valkey forks
	if err := cmd.Start(); err != nil {
		return 0, err
	}
	c.processes = append(c.processes, cmd)
	return cmd.Process.Pid, nil
}

func (c *cluster) stop(showLogs bool) error {
	for i, cmd := range c.processes {
		if log, err := os.ReadFile(c.logPath(i)); err == nil && showLogs {
			fmt.Fprintf(c.progress, "--- %s\n%s", cmd, log[max(0, len(log)-logTail):])
		}
	}
	for _, cmd := range c.processes {
		_ = cmd.Cancel() // it may have died
		_ = cmd.Wait()
	}
	return os.RemoveAll(c.dir)
}

// await tries ready until it succeeds.
func (c *cluster) await(ready func() error) error {
	for deadline := time.Now().Add(startWait); ; {
		err := ready()
		if err == nil || time.Now().After(deadline) || sleep(c.ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// freeAddresses gives n loopback addresses that no TCP server is using.
func freeAddresses(n int) (addrs []string, err error) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs, nil
}

func memoryMiB(pid int, field string) (float64, error) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return 0, err
	}
	var kib float64
	_, rest, _ := strings.Cut(string(status), field+":")
	_, err = fmt.Sscan(rest, &kib)
	return kib / 1024, err
}

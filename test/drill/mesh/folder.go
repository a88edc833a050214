package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"atoll/test/drill/cores"
)

// In the mesh's folder.
const (
	nodesFile   = "nodes.json"
	portsFile   = "ports.json"
	controlFile = "control.sock"
	secretFile  = "secret" // also in each data folder
)

// In each node's folder.
const (
	dataFolder = "data"
	oldFolder  = "data-at-0"
	logFile    = "node.log"
	clockFile  = "clock-offset"
)

func (m *Mesh) path(names ...string) string {
	return filepath.Join(m.opts.Dir, filepath.Join(names...))
}

func (m *Mesh) lockFolder() error {
	if err := os.MkdirAll(m.opts.Dir, 0o700); err != nil {
		return err
	}
	folder, err := os.Open(m.opts.Dir)
	if err != nil {
		return err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		return fmt.Errorf("another process is using %s: %w", m.opts.Dir, err)
	}
	m.held = append(m.held, folder)
	return m.removeStaleFiles()
}

func (m *Mesh) removeStaleFiles() error {
	return errors.Join(os.RemoveAll(m.path(nodesFile)), os.RemoveAll(m.path(controlFile)))
}

// prepareFolders founds the mesh on the folder's first use, and hands out its secret.
func (m *Mesh) prepareFolders() error {
	if _, err := os.Stat(m.path(secretFile)); errors.Is(err, fs.ErrNotExist) {
		if err := m.found(m.nodes[m.scenario.Founder()]); err != nil {
			return err
		}
	}
	for node, n := range m.nodes {
		if err := errors.Join(m.giveSecret(node), os.RemoveAll(m.path(n.ID, oldFolder))); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mesh) found(founder Node) error {
	var output bytes.Buffer
	cmd := m.command("init", "--dir", founder.Dir, "--id", founder.ID)
	cmd.Stdout, cmd.Stderr = &output, &output
	err := os.MkdirAll(founder.Dir, 0o700)
	if err == nil {
		err = m.launcher.start(cmd, cores.Anywhere)
	}
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		return fmt.Errorf("found the mesh on %s: %w\n%s", founder.ID, err, bytes.TrimSpace(output.Bytes()))
	}
	return copySecret(founder.Dir, m.opts.Dir)
}

func (m *Mesh) giveSecret(node int) error {
	dir := m.nodes[node].Dir
	if _, err := os.Stat(filepath.Join(dir, secretFile)); err == nil {
		return nil
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return copySecret(m.opts.Dir, dir)
}

func copySecret(fromDir, toDir string) error {
	secret, err := os.ReadFile(filepath.Join(fromDir, secretFile))
	if err != nil {
		return err
	}
	return replaceFile(filepath.Join(toDir, secretFile), secret, 0o600)
}

func (m *Mesh) setClock(node int, offset time.Duration) error {
	return replaceFile(m.path(m.nodes[node].ID, clockFile), []byte(offset.String()), 0o644)
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(data, '\n'), 0o644)
}

// replaceFile lets readers see only the old content or the new.
func replaceFile(path string, data []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".new", data, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

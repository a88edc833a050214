package mesh

import (
	"fmt"
	"syscall"
)

// Restart stops a node with SIGTERM, as a service manager does, and starts it again. It is no
// event of the scenario. The node runs whatever Options.Binary then names.
func (m *Mesh) Restart(id string) error {
	node := m.scenario.NodeIndex(id)
	m.mu.Lock()
	defer m.mu.Unlock()
	if node < 0 || m.processes[node] == nil {
		return fmt.Errorf("%s is not running", id)
	}
	p := m.releaseLocked(node)
	p.signal(syscall.SIGTERM)
	<-p.exited
	return m.launchLocked(node)
}

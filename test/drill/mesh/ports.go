package mesh

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"syscall"

	"atoll/test/drill/scenario"
)

const redisPort = 6379

// nodePorts is a node's entry in ports.json.
type nodePorts struct {
	Mesh uint16 `json:"mesh"`
	RESP uint16 `json:"resp"`
	HTTP uint16 `json:"http"`
}

// assignPorts gives each node the ports that it had in this folder before, or free ones.
func (m *Mesh) assignPorts() error {
	saved, err := m.savedPorts()
	if err != nil {
		return err
	}
	if m.opts.RedisPort && len(saved) == 0 {
		saved[m.specs[0].ID] = nodePorts{RESP: redisPort}
	}
	m.ports = make([]nodePorts, len(m.specs))
	var missing []*uint16
	for i, spec := range m.specs {
		p := &m.ports[i]
		*p = saved[spec.ID]
		for _, port := range []*uint16{&p.RESP, &p.HTTP, &p.Mesh} {
			if *port != 0 && m.claim(*port) == nil {
				continue
			}
			if *port != 0 {
				fmt.Fprintf(m.opts.Progress, "Port %d is in use, so %s gets another\n", *port, spec.ID)
			}
			missing = append(missing, port)
		}
	}
	if err := m.claimFree(missing); err != nil {
		return err
	}
	for i, spec := range m.specs {
		p := m.ports[i]
		saved[spec.ID] = p
		m.nodes = append(m.nodes, Node{
			ID: spec.ID, Site: m.scenario.Sites[spec.Site].Name, RAMGiB: spec.RAMGiB,
			RESP: loopback(p.RESP).String(), HTTP: loopback(p.HTTP).String(), Dir: m.path(spec.ID, dataFolder),
		})
	}
	return writeJSON(m.path(portsFile), saved)
}

func (m *Mesh) savedPorts() (map[string]nodePorts, error) {
	saved := map[string]nodePorts{}
	data, err := os.ReadFile(m.path(portsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil || saved == nil {
		return nil, fmt.Errorf("cannot read %s; remove it to get new ports: %v", m.path(portsFile), err)
	}
	if !slices.ContainsFunc(m.specs, func(n scenario.Node) bool { return saved[n.ID] != nodePorts{} }) {
		return nil, fmt.Errorf("%s holds a mesh with other nodes; use another folder for this scenario", m.opts.Dir)
	}
	return saved, nil
}

// claimFree fills in ports. It starts at a random place, so that it seldom
// takes those of a mesh that is stopped just now.
func (m *Mesh) claimFree(ports []*uint16) error {
	candidates := lastingPorts()
	start := rand.IntN(len(candidates) + 1)
	for _, port := range slices.Concat(candidates[start:], candidates[:start]) {
		if len(ports) == 0 {
			break
		}
		switch err := m.claim(port); {
		case err == nil:
			*ports[0], ports = port, ports[1:]
		case !errors.Is(err, syscall.EADDRINUSE):
			return fmt.Errorf("find a free port: %w", err)
		}
	}
	if len(ports) > 0 {
		return errors.New("too few ports are free outside the kernel's ip_local_port_range")
	}
	return nil
}

// lastingPorts lists the ports that the kernel never gives to outgoing
// connections, one of which could take a node's port while it is down.
func lastingPorts() []uint16 {
	low, high := 32768, 60999
	if data, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(data), &low, &high)
	}
	var ports []uint16
	for port := 10000; port <= 65535; port++ {
		if port < low || port > high {
			ports = append(ports, uint16(port))
		}
	}
	return ports
}

// claim checks that a port is free, and keeps other meshes off it even while
// its node is down. The claim is that port on a loopback address that nothing
// else uses, so it ends with this process.
func (m *Mesh) claim(port uint16) error {
	claim, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 255, 0, 1), Port: int(port)})
	if err != nil {
		return err
	}
	if err := probe(port); err != nil {
		claim.Close()
		return err
	}
	m.held = append(m.held, claim)
	return nil
}

func probe(port uint16) error {
	// A child that is forked meanwhile would hold these sockets for a moment.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	udp, err := net.ListenPacket("udp4", loopback(port).String())
	if err != nil {
		return err
	}
	defer udp.Close()
	tcp, err := net.Listen("tcp4", loopback(port).String())
	if err != nil {
		return err
	}
	return tcp.Close()
}

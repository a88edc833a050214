"""A relay that can drop the packets of a mesh of disk.py."""

import socket
import threading

from lib.case import free_port


class Network:
    """Carries all mesh traffic between the nodes, and drops what `allows` refuses."""

    def __init__(self, mesh, allows):
        self.allows, self.socks = allows, {}
        self.by_port = {}
        for node in mesh.nodes:
            node.inner = free_port()
            self.by_port[node.inner] = node
            self.socks[node] = sock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
            sock.bind(("127.0.0.1", node.udp))
            node.extra += ["--listen", "127.0.0.1:%d" % node.inner, "--advertise", "127.0.0.1:%d" % node.udp]
        for node in mesh.nodes:
            threading.Thread(target=self.carry, args=(node,), daemon=True).start()

    def carry(self, to):
        while True:
            try:
                packet, (_, port) = self.socks[to].recvfrom(2048)
                sender = self.by_port.get(port)
                if sender and self.allows(sender, to):
                    self.socks[sender].sendto(packet, ("127.0.0.1", to.inner))
            except OSError:
                pass

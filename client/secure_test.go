package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"atoll/client"
	"atoll/test/drill/meshtest"
)

// startSecureNode runs a lone node with a password and TLS, and returns the authority to trust.
func startSecureNode(t *testing.T, password string) (addr string, roots *x509.CertPool) {
	file, roots := meshtest.Certificate(t)
	dir := t.TempDir()
	binary, err := meshtest.Binary()
	must(t, err)
	addr = meshtest.FreeAddr(t)
	must(t, exec.Command(binary, "init", "--dir", dir).Run())
	node := exec.CommandContext(t.Context(), binary, "serve", "--dir", dir, "--listen", "127.0.0.1:0",
		"--resp", addr, "--http", "", "--tls-cert", file, "--tls-key", file)
	node.Env, node.Stderr = []string{"ATOLL_PASSWORD=" + password}, t.Output()
	node.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() }) // killed as the test ends
	return addr, roots
}

func TestTLSAndPasswords(t *testing.T) {
	addr, roots := startSecureNode(t, "open sesame")
	ping := func(password string, config *tls.Config) error {
		return errOf(open(t, client.Options{Addrs: []string{addr}, Password: password, TLS: config}).Do(t.Context(), "PING"))
	}
	trusting := &tls.Config{RootCAs: roots}
	must(t, ping("open sesame", trusting))
	failsWith(t, client.ErrAuth, ping("wrong", trusting))
	failsWith(t, client.ErrAuth, ping("", trusting))
	for _, config := range []*tls.Config{{RootCAs: x509.NewCertPool()}, {RootCAs: roots, ServerName: "elsewhere.invalid"}} {
		c := open(t, client.Options{Addrs: []string{addr}, Password: "open sesame", TLS: config, RetryFor: -1})
		if _, ok := errors.AsType[*tls.CertificateVerificationError](errOf(c.Status(t.Context()))); !ok {
			t.Errorf("the certificate passed for %q", config.ServerName)
		}
	}
	onEachRole(t, func(t *testing.T, c *client.Client, _ string) {
		failsWith(t, client.ErrAuth, errOf(open(t, client.Options{Addrs: []string{c.Addr()}, Password: "unwanted"}).Status(t.Context())))
	})
}

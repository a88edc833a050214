package meshtest

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Patience bounds the waits for which no promise sets a limit.
const Patience = 40 * time.Second

// Must ends the test on an error.
func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Await ends the test unless a condition comes to hold.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	AwaitWithin(t, Patience, what, holds)
}

// AwaitWithin is Await with a limit of the test's own.
func AwaitWithin(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	if !holdsWithin(limit, holds) {
		t.Fatalf("waited %v for %s", limit, what)
	}
}

func holdsWithin(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Prefix is a start for keys that no other test of the process uses.
func Prefix(t testing.TB) string { return fmt.Sprintf("%s/%d:", t.Name(), prefixes.Add(1)) }

var prefixes atomic.Int64

// FreeAddr is a loopback address on which nothing listens, for a program that cannot choose its own.
func FreeAddr(t testing.TB) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Must(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

// A Transcript lets a test read a command's output while the command runs.
type Transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (b *Transcript) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Write(p)
}

// String is all the output so far.
func (b *Transcript) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.String()
}

// Certificate writes a certificate for 127.0.0.1 and its key to one file, and returns the authority to trust.
func Certificate(t testing.TB) (file string, roots *x509.CertPool) {
	t.Helper()
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	key, err := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	Must(t, err)
	file, roots = filepath.Join(t.TempDir(), "tls.pem"), x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	Must(t, os.WriteFile(file, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return file, roots
}

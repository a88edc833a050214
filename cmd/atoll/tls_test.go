package main

import (
	"encoding/pem"
	"fmt"
	"io"
	"os"
	"testing"

	"atoll/test/drill/meshtest"
)

func TestANodesConfigFileIsEnoughToReachItOverTLS(t *testing.T) {
	certificate, _ := meshtest.Certificate(t)
	config := fileWith(t, "atoll.yaml", fmt.Sprintf("dir: data\nid: a\ntls-cert: %s\ntls-key: %[1]s\n", certificate))
	meshtest.Must(t, prepareAtoll(t.Context(), io.Discard, "init", "--config", config)())
	u := user{t, serveNode(t, append(anyLoopbackPorts, "--config", config)...).Options().Addr}
	u.expectFailure("cannot serve its apps", "status", "--config", config) // it has answered, and is alone
	u.expectFailure("if it uses TLS", "status")

	text, err := os.ReadFile(certificate)
	meshtest.Must(t, err)
	block, _ := pem.Decode(text)
	block.Bytes[len(block.Bytes)-1]++
	u.expectFailure("certificate is not that in", "status", "--tls-cert", fileWith(t, "other.pem", string(pem.EncodeToMemory(block))))
	u.expectFailure("holds no PEM certificate", "status", "--tls-cert", config)
}

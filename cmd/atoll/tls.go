package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"

	"github.com/spf13/pflag"
)

// tlsFlags say whom a command trusts.
type tlsFlags struct {
	tls              bool
	caFile, certFile string
}

func (f *tlsFlags) add(flags *pflag.FlagSet) {
	// These three reach a node that speaks only TLS; neither gain nor cost was measured. Off, since nodes speak plain TCP
	// by default. Give one when the node has --tls-cert. See journal/decisions/cli-trust.md.
	flags.BoolVar(&f.tls, "tls", false, "connect with TLS")
	flags.StringVar(&f.caFile, "ca-file", "", "connect with TLS, and trust the certificates in this `file`")
	flags.StringVar(&f.certFile, "tls-cert", "", "connect with TLS to the node that has the certificate in this `file`, as its config file says")
}

// tlsConfig is nil for plain TCP.
func (f *tlsFlags) tlsConfig() (*tls.Config, error) {
	switch {
	case f.caFile != "":
		certificates, err := os.ReadFile(f.caFile)
		roots := x509.NewCertPool()
		if err == nil && !roots.AppendCertsFromPEM(certificates) {
			err = fmt.Errorf("%s holds no PEM certificate", f.caFile)
		}
		return &tls.Config{RootCAs: roots}, err
	case f.tls:
		return &tls.Config{}, nil
	case f.certFile != "":
		return pinned(f.certFile)
	}
	return nil, nil
}

// pinned trusts the file's first certificate and no other. A node's config file gives the
// address that it listens on, such as 0.0.0.0, which no certificate would name.
func pinned(path string) (*tls.Config, error) {
	rest, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var own *pem.Block
	for own == nil || own.Type != "CERTIFICATE" {
		if own, rest = pem.Decode(rest); own == nil {
			return nil, fmt.Errorf("%s holds no PEM certificate", path)
		}
	}
	verify := func(state tls.ConnectionState) error {
		if !bytes.Equal(state.PeerCertificates[0].Raw, own.Bytes) {
			return fmt.Errorf("the node's certificate is not that in %s", path)
		}
		return nil
	}
	// The handshake still proves that the node has the certificate's key.
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}, nil
}

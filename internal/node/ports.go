package node

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"atoll/internal/role/member"
	"atoll/internal/storage/disk"
)

// ErrNeedsPassword is returned for an app port that other machines could use freely.
var ErrNeedsPassword = errors.New("it is not on loopback, so it needs a password")

// Check finds what would stop a start in the folder dir, short of opening the ports.
func Check(cfg Config, dir string) error {
	_, _, appErr := appAddresses(cfg)
	_, tlsErr := loadTLS(cfg.TLSCertFile, cfg.TLSKeyFile)
	_, originErr := allowedOrigins(cfg)
	if _, err := net.ResolveUDPAddr("udp", cfg.Listen); err != nil {
		return fmt.Errorf("mesh port: %w", err)
	}
	return cmp.Or(appErr, tlsErr, originErr, disk.CheckOwner(dir, member.MeshID(cfg.Secret), cmp.Or(cfg.CopyOf, cfg.ID)))
}

// appAddresses resolves the TCP ports, and refuses to leave them open to strangers.
func appAddresses(cfg Config) (resp, http *net.TCPAddr, err error) {
	if resp, err = net.ResolveTCPAddr("tcp", cfg.RESP); err != nil {
		return nil, nil, fmt.Errorf("app port: %w", err)
	}
	if !resp.IP.IsLoopback() && cfg.Password == "" {
		return nil, nil, fmt.Errorf("app port %s: %w", cfg.RESP, ErrNeedsPassword)
	}
	if cfg.HTTP == "" {
		return resp, nil, nil
	}
	http, err = net.ResolveTCPAddr("tcp", cfg.HTTP)
	switch {
	case err != nil:
		return nil, nil, fmt.Errorf("HTTP port: %w", err)
	case !http.IP.IsLoopback() && cfg.Pprof:
		return nil, nil, fmt.Errorf("HTTP port %s: profiling is served only on loopback", cfg.HTTP)
	case !http.IP.IsLoopback() && cfg.Password == "":
		return nil, nil, fmt.Errorf("HTTP port %s: %w", cfg.HTTP, ErrNeedsPassword)
	}
	return resp, http, nil
}

// loadTLS returns the settings of both TCP ports, or nil if they are not encrypted.
func loadTLS(certFile, keyFile string) (*tls.Config, error) {
	if certFile == "" && keyFile == "" {
		return nil, nil
	}
	if certFile == "" || keyFile == "" {
		return nil, errors.New("TLS needs both a certificate and its key")
	}
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the TLS certificate: %w", err)
	}
	cert.PrivateKey = &pacedSigner{Signer: cert.PrivateKey.(crypto.Signer), free: threadLimit() / 2}
	return &tls.Config{Certificates: []tls.Certificate{cert}}, nil
}

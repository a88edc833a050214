module atoll/rivals

go 1.26.8

require (
	atoll v0.0.0
	github.com/apernet/quic-go v0.59.1-0.20260217092621-db4786c77a22
	github.com/quic-go/quic-go v0.67.0
	github.com/xtaci/kcp-go/v5 v5.7.6
	github.com/xtls/xray-core v1.260327.0
	golang.org/x/sys v0.50.0
)

require (
	github.com/flynn/noise v1.1.0 // indirect
	github.com/juju/ratelimit v1.0.2 // indirect
	github.com/klauspost/cpuid/v2 v2.4.1 // indirect
	github.com/klauspost/reedsolomon v1.14.2 // indirect
	github.com/pion/transport/v5 v5.1.4 // indirect
	github.com/pkg/errors v0.9.1 // indirect
	github.com/tjfoc/gmsm v1.4.1 // indirect
	go.yaml.in/yaml/v3 v3.0.6 // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/exp v0.0.0-20240506185415-9bf2ced13842 // indirect
	golang.org/x/net v0.64.0 // indirect
)

replace atoll => ..

package node

import (
	"testing"

	"atoll/test/testpace"
)

func TestMain(m *testing.M) {
	testpace.RealTime()
	m.Run()
}

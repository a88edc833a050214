package view

import (
	"testing"

	"atoll/test/testpace"
)

func TestMain(m *testing.M) {
	testpace.VirtualTime()
	m.Run()
}

package credit

import (
	"math"
	"testing"
	"time"

	"atoll/internal/data/record"
)

func TestSitesOfAnySizeBearAShortageAlike(t *testing.T) {
	const each, room = 8000, 200_000 // for 50 nodes, that is half
	var ss senders
	accounts := map[int]*Account{5: {}, 15: {}, 30: {}}
	for nodes, a := range accounts {
		for node := range nodes {
			a.Came(time.Minute, record.Writer(node), 100, false)
		}
		ss = append(ss, sender{Sending: Sending{Nodes: a.Nodes()}, all: float64(nodes * each)})
	}
	for nodes, a := range accounts {
		a.granted = ss.divide(grant{all: room, bulk: unlimited, large: unlimited}, noLimit)
		if a.Fill(time.Minute); math.Abs(a.Granted()-float64(nodes*each/2)) > 1 {
			t.Errorf("the keeper of %d nodes may send %.0f bytes a second", nodes, a.Granted())
		}
	}
	if accounts[30].Fill(time.Minute + 2*writerMemory); accounts[30].Nodes() != 1 {
		t.Error("nodes that have stopped writing still count")
	}
}

package web

import (
	"net/http"
	"testing"
	"time"

	"atoll/client"
	"atoll/internal/data/frontier"
	"atoll/internal/data/refusal"
	tokens "atoll/internal/data/session"
)

func TestAnOvertakenAppGetsASessionOfItsOwnAboveItsEarlierWrites(t *testing.T) {
	const ceiling = 5000
	p, old := &port{Config: Config{Ceiling: func() int64 { return ceiling }}}, tokens.Token{ID: 7, Process: 3, There: frontier.Frontier{{Origin: 1, First: 1, Last: 9}}}
	for reason, forks := range map[string]bool{refusal.TooLate.String(): true, refusal.NoHost.String(): false} {
		r := &http.Request{Header: http.Header{sessionHeader: {string(old.Text(1))}}}
		answer := r.Header.Clone()
		p.forkIfOvertaken(answer, r, &client.ServerError{Code: "TRYAGAIN", Message: reason})
		got, mesh, err := tokens.Parse([]byte(answer.Get(sessionHeader)))
		if err != nil || mesh != 1 || !got.Need(0).Covers(old.There) || got.ID == 0 || (got.ID != old.ID) != forks || (got.Floor > ceiling) != forks {
			t.Errorf("after %q the token is %+v (%v)", reason, got, err)
		}
	}
}

func TestAWriteThatWaitedForItsForksFloorGetsNoOtherFork(t *testing.T) {
	const floor = 1e9
	r := &http.Request{Header: http.Header{sessionHeader: {string(tokens.Token{ID: 7, Floor: floor}.Text(1))}}}
	for ceiling, forks := range map[int64]bool{floor + 1900: false, floor + 4200: false, floor + 6000: true, floor - 60_000: true} {
		p, answer := &port{Config: Config{Timeout: 2500 * time.Millisecond, Ceiling: func() int64 { return ceiling }}}, r.Header.Clone()
		p.forkIfOvertaken(answer, r, &client.ServerError{Code: "TRYAGAIN", Message: refusal.TooLate.String()})
		if got, _, _ := tokens.Parse([]byte(answer.Get(sessionHeader))); (got.ID != 7) != forks {
			t.Errorf("%d ms above the floor, the token is %+v", ceiling-floor, got)
		}
	}
}

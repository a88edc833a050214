package web

import (
	"net/http"
	"testing"

	"atoll/client"
	"atoll/internal/frontier"
	"atoll/internal/order"
	tokens "atoll/internal/session"
)

func TestAnOvertakenAppGetsASessionOfItsOwnAboveItsEarlierWrites(t *testing.T) {
	const ceiling = 5000
	p, old := &port{Config: Config{Ceiling: func() int64 { return ceiling }}}, tokens.Token{ID: 7, Process: 3, There: frontier.Frontier{{Origin: 1, First: 1, Last: 9}}}
	for reason, forks := range map[string]bool{order.TooLate: true, order.NoHost: false} {
		r := &http.Request{Header: http.Header{sessionHeader: {string(old.Text(1))}}}
		answer := r.Header.Clone()
		p.forkIfOvertaken(answer, r, &client.ServerError{Code: "TRYAGAIN", Message: reason})
		got, mesh, err := tokens.Parse([]byte(answer.Get(sessionHeader)))
		if err != nil || mesh != 1 || !got.Need(0).Covers(old.There) || got.ID == 0 || (got.ID != old.ID) != forks || (got.Floor > ceiling) != forks {
			t.Errorf("after %q the token is %+v (%v)", reason, got, err)
		}
	}
}

package client

import (
	"context"
	"errors"
	"slices"
	"strings"

	"atoll/internal/data/phrase"
)

// A node that has not met its mesh may give no token. It must still be able to say why it cannot join.

// sessionless commands show nothing that a token would cover.
var sessionless = strings.Fields("PING ECHO TIME INFO ATOLL.STATUS ATOLL.MESH")

func unmet(err error) bool { return errors.Is(err, ErrTryAgain) && says(err, phrase.Unmet) }

func (k *call) needsSession() bool {
	return !slices.Contains(sessionless, strings.ToUpper(string(wordsOf(k.command[:1])[0])))
}

// forRead gives a greeting's refusal the code that the node would have refused a read with.
func forRead(cause error) error {
	if refusal, ok := cause.(*ServerError); ok && unmet(cause) {
		return &ServerError{refusal.Addr, "STALE", refusal.Message}
	}
	return cause
}

// sendBare sends calls that need no session, on a connection of their own.
func (c *Client) sendBare(ctx context.Context, s *stay, calls []*call) ([]Reply, error) {
	replies := make([]Reply, len(calls))
	cn, err := c.open(ctx, s.addr, s, func(cn *conn) error {
		for i, k := range calls {
			cn.send(k.next()...)
			if replies[i].Value, replies[i].Err = cn.ask(); cn.resp.Err() != nil {
				return replies[i].Err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	cn.close()
	return replies, nil
}

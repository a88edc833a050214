package web

import (
	"context"
	"iter"
	"net/http"

	"atoll/client"
)

func publish(s *session) error {
	body, err := bodyOf(s.w, s.r)
	if err != nil {
		return err
	}
	if !s.r.URL.Query().Has("channel") {
		return invalid("give a channel, as in ?channel=alerts")
	}
	receivers, err := s.Publish(s.r.Context(), s.r.URL.Query().Get("channel"), string(body))
	if err != nil {
		return err
	}
	return s.reply(map[string]int64{"receivers": receivers})
}

// subscribe streams the messages of some channels as server-sent events.
func (p *port) subscribe(w http.ResponseWriter, r *http.Request) error {
	if !r.URL.Query().Has("pattern") {
		return invalid("give a channel or a pattern, as in ?pattern=alerts*")
	}
	return p.stream(w, r, func(ctx context.Context, c *client.Client) iter.Seq[news] {
		return func(yield func(news) bool) {
			for m, err := range c.Subscribe(ctx, r.URL.Query().Get("pattern")) {
				n := news{name: "message", Event: client.Event{Kind: client.Changed, Key: m.Channel, Value: m.Payload}, err: err}
				if m.Subscribed {
					n.Kind = client.Synced
				}
				if !yield(n) {
					return
				}
			}
		}
	})
}

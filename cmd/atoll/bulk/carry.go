package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"atoll/client"
	"atoll/internal/data/record"
	"atoll/internal/island/carry"
)

const carryPoll = 50 * time.Millisecond

// CarryOut writes the file that a node makes of its island.
func CarryOut(ctx context.Context, c *client.Client, out io.Writer, show func(carry.Progress)) (p carry.Progress, err error) {
	for id, piece := rand.Text(), 0; p.Step != carry.Done; show(p) {
		var data string
		if p, data, err = carryCall(ctx, c, "ATOLL.CARRYOUT", id, piece); err != nil {
			return p, err
		} else if data == "" {
			time.Sleep(carryPoll)
			continue
		}
		if _, err := io.WriteString(out, data); err != nil {
			return p, err
		}
		piece++
	}
	return p, nil
}

// CarryIn gives a node such a file, whose size may be -1 for unknown, and waits for its merge.
func CarryIn(ctx context.Context, c *client.Client, in io.Reader, size int64, show func(carry.Progress)) (p carry.Progress, err error) {
	buffer := make([]byte, record.MaxValueBytes)
	for id, offset := rand.Text(), 0; p.Step != carry.Done; show(p) {
		n, err := io.ReadFull(in, buffer)
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
			return p, err
		} else if n == 0 {
			buffer = nil // so that nothing more is read
			time.Sleep(carryPoll)
		}
		next, _, err := carryCall(ctx, c, "ATOLL.CARRYIN", id, offset, buffer[:n])
		if err != nil {
			return p, err
		}
		if p, offset = next, offset+n; p.Step == carry.Reading && size > 0 {
			p.Done, p.Total = offset, int(size)
		}
	}
	return p, nil
}

func carryCall(ctx context.Context, c *client.Client, command ...any) (p carry.Progress, data string, err error) {
	reply, err := c.Do(ctx, command...)
	parts, _ := reply.([]any)
	if err != nil {
		return p, "", err
	} else if len(parts) < 8 {
		return p, "", fmt.Errorf("unexpected reply to %s", command[0])
	}
	text := func(i int) string { s, _ := parts[i].(string); return s }
	number := func(i int) int { n, _ := parts[i].(int64); return int(n) }
	return carry.Progress{Step: carry.Step(text(0)), Node: text(1), Site: text(2), Warning: text(3),
		Done: number(4), Total: number(5), News: uint64(number(6))}, text(7), nil
}

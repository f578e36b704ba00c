package upstream

import (
	"bytes"
	"context"
	"errors"

	"github.com/tallyhouse/tallyhouse/internal/serving/front/native/frame"
	"github.com/tallyhouse/tallyhouse/internal/serving/submit"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/events"
)

// browsed is the answer to a scan or a count.
type browsed struct {
	number uint64 // the next cursor, or the count
	keys   submit.Pack
	err    error
}

// Scan returns about count of the server's keys, from the cursor on.
func (c *Client) Scan(ctx context.Context, cursor uint64, count int) (next uint64, keys [][]byte, err error) {
	return c.ask(ctx, frame.Scan, nil, cursor, uint64(max(count, 1))).page()
}

// List is Scan for other records.
func (c *Client) List(ctx context.Context, l command.Listing) (next uint64, items [][]byte, err error) {
	if l.Of.IsOfAccounts() && c.version == frame.OldestVersion {
		return 0, nil, command.ErrFormat10
	} else if l.Of.IsOfAccounts() {
		return c.ask(ctx, frame.ListAccounts, l.Prefix, l.Cursor, uint64(max(l.Count, 1)), uint64(l.Of), uint64(l.N)).page()
	}
	return c.ask(ctx, frame.Listings[l.Of], l.Prefix, l.Cursor, uint64(max(l.Count, 1))).page()
}

// Events returns an encoded events.Page.
func (c *Client) Events(ctx context.Context, q events.Query) ([]byte, error) {
	answer := c.ask(ctx, frame.Events, q.Encode())
	return answer.keys, answer.err
}

func (b browsed) page() (next uint64, items [][]byte, err error) {
	for _, item, rest, ok := b.keys.Next(); ok; _, item, rest, ok = rest.Next() {
		items = append(items, item)
	}
	return b.number, items, b.err
}

// Keys counts the server's keys.
func (c *Client) Keys(ctx context.Context) (int64, error) {
	answer := c.ask(ctx, frame.Count, nil)
	return int64(answer.number), answer.err
}

// Announce has the server load a script, or forget them all.
func (c *Client) Announce(ctx context.Context, news submit.ScriptNews) error {
	if news.Flush {
		return c.ask(ctx, frame.FlushScripts, nil).err
	}
	return c.ask(ctx, frame.LoadScript, news.Source, uint64(command.OwnerOf(news.User))).err
}

// FindScript returns the source that has a hash, or none.
func (c *Client) FindScript(ctx context.Context, user string, hash []byte) (sources [][]byte, err error) {
	_, sources, err = c.ask(ctx, frame.FindScript, hash, uint64(command.OwnerOf(user))).page()
	return sources, err
}

func (c *Client) ask(ctx context.Context, k frame.Kind, tail []byte, arguments ...uint64) browsed {
	answer := make(chan browsed, 1)
	c.mu.Lock()
	c.lastID++
	id := c.lastID
	c.questions[id] = answer
	c.mu.Unlock()
	defer c.takeQuestion(id)

	c.out.Send(k, tail, append([]uint64{id}, arguments...)...)
	select {
	case a := <-answer:
		return a
	case <-ctx.Done():
		return browsed{err: ctx.Err()}
	case <-c.ended:
		return browsed{err: errors.New("the connection to the replica was lost")}
	}
}

func (c *Client) takeQuestion(id uint64) chan<- browsed {
	c.mu.Lock()
	defer c.mu.Unlock()
	answer := c.questions[id]
	delete(c.questions, id)
	return answer
}

func (c *Client) receiveBrowsed(k frame.Kind, payload []byte) error {
	var id uint64
	var answer browsed
	tail, err := frame.ReadNumbers(payload, &id)
	if k == frame.Failed {
		answer.err = errors.New(string(tail))
	} else if err == nil {
		answer.keys, err = frame.ReadNumbers(bytes.Clone(tail), &answer.number)
	}
	if err != nil {
		return err
	}
	if asker := c.takeQuestion(id); asker != nil {
		asker <- answer
	}
	return nil
}

package client

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/serving/books"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Inspection describes a key. Fields that do not apply to its Kind are zero.
type Inspection struct {
	// Kind is "none", "counter", "bucket", "window", "sliding", "string", "hash", "list", "set" or "zset".
	// A key that has no value, but has used or holds something under a plan, is "books".
	Kind string
	// TTL is how long the key has left, if it Expires. A bucket ends when it is full.
	TTL     time.Duration
	Expires bool

	// Balance is a counter's. Held is what its open holds have taken from that.
	Balance, Held int64
	// Holds are the ten that end first, and MoreHolds says that there are others.
	Holds     []OpenHold
	MoreHolds bool

	// Periods are the key's books, the latest first. HeldOfPlan is what open holds have of its allowance and overdraft.
	Periods    []Usage
	HeldOfPlan int64

	// Used is what a window has counted.
	Used int64
	// Remaining is the room in a bucket, a window or a missing key, if a Rate was given.
	Remaining int64
	// Bytes is the stored size of a string, hash, list or sorted set.
	Bytes int64
}

// OpenHold is Count holds that end at the same moment, with the sum of their amounts.
type OpenHold struct {
	Amount, Count int64
	TTL           time.Duration
}

// Inspect describes a key of any kind, and charges nothing. A bucket or a window does not
// store its limit, so give its rate to learn what remains of it, and otherwise Rate{}.
func (c *Client) Inspect(ctx context.Context, key string, rate Rate) (Inspection, error) {
	op := Take(key, 0, rate).op()
	op.Kind = command.KindInspect
	return do(ctx, c.commands, op, func(reply command.Reply) (Inspection, error) { return decodeInspection(key, reply) })
}

// decodeInspection passes over fields that it does not know.
func decodeInspection(key string, reply command.Reply) (in Inspection, err error) {
	var ttlMs, moreHolds int64
	err = decodeNumbers(reply, map[string]*int64{
		"ttl_ms": &ttlMs, "balance": &in.Balance, "held": &in.Held, "more_holds": &moreHolds,
		"used": &in.Used, "remaining": &in.Remaining, "bytes": &in.Bytes, "held_of_plan": &in.HeldOfPlan,
	})
	in.TTL, in.Expires, in.MoreHolds = duration(max(ttlMs, 0)), ttlMs >= 0, moreHolds == 1
	for name, value := range reply.Fields() {
		if head, _, _ := value.Next(); name == "kind" {
			in.Kind = string(head.Bytes)
		} else if name == "holds" && err == nil {
			in.Holds, err = decodeHolds(value)
		} else if name == "periods" {
			in.Periods = usagesOf(books.Rows([]byte(key), value))
		}
	}
	if err == nil && in.Kind == "" {
		err = unexpected(reply)
	}
	return in, err
}

func decodeHolds(list command.Reply) (holds []OpenHold, err error) {
	for item := range list.Elements() {
		var hold OpenHold
		var ttlMs int64
		if err := decodeNumbers(item, map[string]*int64{"amount": &hold.Amount, "count": &hold.Count, "ttl_ms": &ttlMs}); err != nil {
			return nil, err
		}
		hold.TTL = duration(ttlMs)
		holds = append(holds, hold)
	}
	return holds, nil
}

func decodeNumbers(reply command.Reply, into map[string]*int64) error {
	for name, value := range reply.Fields() {
		switch number, _, _ := value.Next(); {
		case into[name] == nil:
		case number.Type != command.TypeInt:
			return &Error{Kind: ErrInvalid, cause: fmt.Errorf("its %s, %v, does not fit in 64 bits", name, value)}
		default:
			*into[name] = number.Int
		}
	}
	return nil
}

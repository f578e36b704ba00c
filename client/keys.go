package client

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Get returns a counter's value, which is 0 if it is missing.
func (c commands) Get(ctx context.Context, key string) (value int64, found bool, err error) {
	exact, err := c.GetBig(ctx, key)
	if exact == nil {
		return 0, false, err
	}
	if !exact.IsInt64() {
		return 0, true, &Error{Kind: ErrInvalid, cause: fmt.Errorf("%v does not fit in 64 bits: use GetBig", exact)}
	}
	return exact.Int64(), true, nil
}

// GetBig is Get for a counter that Add may have taken past 64 bits. It returns
// nil for a missing one.
func (c commands) GetBig(ctx context.Context, key string) (*big.Int, error) {
	return do(ctx, c, command.Op{Kind: command.KindGet, Key: []byte(key)}, decodeCounter)
}

// Set makes the key a counter with this value, such as a budget's balance. It
// expires after ttl, or never if that is 0. Open holds stay open.
func (c commands) Set(ctx context.Context, key string, value int64, ttl time.Duration) error {
	_, err := c.set(ctx, key, value, ttl, 0)
	return err
}

// SetIfMissing is Set for a key that does not exist yet, and reports whether it did not.
func (c commands) SetIfMissing(ctx context.Context, key string, value int64, ttl time.Duration) (bool, error) {
	return c.set(ctx, key, value, ttl, command.FlagNX)
}

func (c commands) set(ctx context.Context, key string, value int64, ttl time.Duration, flags command.Flags) (bool, error) {
	if ttl < 0 {
		ttl = min(ttl, -time.Millisecond) // to be refused, and not read as never
	}
	return do(ctx, c, command.Op{Kind: command.KindSet, Flags: flags, Key: []byte(key), N: value, TTLMs: millis(ttl)}, decodeStatus)
}

// Incr adds n to a counter and returns the total. Unlike Add it must be ordered
// with every other call on the key, so prefer Add where no total is needed.
func (c commands) Incr(ctx context.Context, key string, n int64) (int64, error) {
	return do(ctx, c, command.Op{Kind: command.KindIncrBy, Key: []byte(key), N: n}, decodeInt)
}

// Del removes a key with its holds, and reports whether it existed.
func (c commands) Del(ctx context.Context, key string) (bool, error) {
	n, err := do(ctx, c, command.Op{Kind: command.KindDel, Key: []byte(key)}, decodeInt)
	return n == 1, err
}

// Expire makes a key vanish after ttl, and reports whether it exists.
func (c commands) Expire(ctx context.Context, key string, ttl time.Duration) (bool, error) {
	n, err := do(ctx, c, command.Op{Kind: command.KindExpire, Key: []byte(key), TTLMs: millis(ttl)}, decodeInt)
	return n == 1, err
}

// Persist removes a key's expiry, and reports whether it had one.
func (c commands) Persist(ctx context.Context, key string) (bool, error) {
	n, err := do(ctx, c, command.Op{Kind: command.KindPersist, Key: []byte(key)}, decodeInt)
	return n == 1, err
}

// TTL is how long a key has left. ok is false if it is missing or never expires.
func (c commands) TTL(ctx context.Context, key string) (left time.Duration, ok bool, err error) {
	ms, err := do(ctx, c, command.Op{Kind: command.KindPTTL, Key: []byte(key)}, decodeInt)
	if err != nil || ms < 0 {
		return 0, false, err
	}
	return duration(ms), true, nil
}

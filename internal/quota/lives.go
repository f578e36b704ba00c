package quota

import (
	"bytes"
	"fmt"
	"time"
)

// The longest lives unless an operator says otherwise. They outlast any retry and
// any job, and let a store that was filled with ids or holds come free by itself.
const (
	DefaultMaxIDLife   = 7 * 24 * time.Hour
	DefaultMaxHoldLife = 7 * 24 * time.Hour
)

const textTooLongLived = "ttl_ms is longer than this cluster allows: "

// IsTooLongLived reports that a command was refused for the life of an id or a
// hold. Unlike other replies with ERR it is a proposer's, and no outcome.
func (r Reply) IsTooLongLived() bool {
	if r.Code() != CodeErr {
		return false
	}
	v, _, _ := r.Next()
	return bytes.HasPrefix(v.Bytes, []byte(textTooLongLived))
}

// checkLives returns the refusal of a command without a number, or nil.
func (c *Config) checkLives(command Command) Reply {
	refusal := func(what, flag string, most time.Duration) Reply {
		return AppendError(nil, CodeErr, fmt.Sprintf("%s%s lives at most %d ms (%s)", textTooLongLived, what, most.Milliseconds(), flag))
	}
	for r := (reader{data: command}); !r.done(); {
		switch kind := r.kind(); {
		case kind == KindOnce:
			if _, ttlMs := r.once(); c.MaxIDLife > 0 && ttlMs > c.MaxIDLife.Milliseconds() {
				return refusal("an id", "--max-id-life", c.MaxIDLife)
			}
		case kind.IsGroup():
			r.group()
		default:
			var op Op
			if r.op(&op); kind == KindReserve && c.MaxHoldLife > 0 && op.TTLMs > c.MaxHoldLife.Milliseconds() {
				return refusal("a hold", "--max-hold-life", c.MaxHoldLife)
			}
		}
	}
	return nil
}

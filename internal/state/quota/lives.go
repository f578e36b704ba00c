package quota

import (
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// The longest lives unless an operator says otherwise. They outlast any retry and
// any job, and let a store that was filled with ids or holds come free by itself.
const (
	DefaultMaxIDLife   = 7 * 24 * time.Hour
	DefaultMaxHoldLife = 7 * 24 * time.Hour
)

// checkLives returns the refusal of a command without a number, or nil.
func (c *Config) checkLives(cmd command.Command) command.Reply {
	for r := command.NewReader(cmd); !r.Done(); {
		switch kind := r.Kind(); {
		case kind == command.KindOnce:
			_, ttlMs := r.Once()
			if refusal := c.checkLife(r.Kind(), ttlMs); refusal != nil {
				return refusal
			}
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			if r.Op(&op); kind != command.KindReserve {
				continue
			}
			if refusal := c.checkLife(command.KindHold, op.TTLMs); refusal != nil {
				return refusal
			}
		}
	}
	return nil
}

// checkLife is for a hold, or for the id before a command of any other kind.
func (c *Config) checkLife(of command.Kind, ttlMs int64) command.Reply {
	switch {
	case of == command.KindHold && c.MaxHoldLife > 0 && ttlMs > c.MaxHoldLife.Milliseconds():
		return command.TooLongLived("a hold", "--max-hold-life", c.MaxHoldLife)
	case of == command.KindHold, of == command.KindClose && ttlMs <= command.ReceiptLifeMs: // no flag may keep a hold from closing
	case c.MaxIDLife > 0 && ttlMs > c.MaxIDLife.Milliseconds():
		return command.TooLongLived("an id", "--max-id-life", c.MaxIDLife)
	}
	return nil
}

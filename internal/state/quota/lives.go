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

// checkLimits returns the refusal of a command, or nil.
func (c *Config) checkLimits(p command.Parts) (refusal command.Reply) {
	for i := 0; i < len(p) && refusal == nil; i++ {
		switch p[i].Kind {
		case command.KindOnce:
			refusal = c.checkLife(p[i+1].Kind, p[i].TTLMs)
		case command.KindReserve:
			refusal = c.checkLife(command.KindHold, p[i].TTLMs)
		case command.KindHold:
			refusal = checkRaisesFit(p.At(i))
		}
	}
	return refusal
}

// checkLife is for a hold, or for the id before a command of any other kind.
func (c *Config) checkLife(of command.Kind, ttlMs int64) command.Reply {
	switch {
	case of == command.KindHold && c.MaxHoldLife > 0 && ttlMs > c.MaxHoldLife.Milliseconds():
		return command.TooLongLived("a hold", "--max-hold-life", c.MaxHoldLife)
	case of == command.KindHold, of == command.KindClose && ttlMs <= command.ReceiptLifeMs: // no flag may keep a hold from closing
	case c.MaxIDLife <= 0 || ttlMs <= c.MaxIDLife.Milliseconds():
	case of == command.KindClose:
		return command.KeptTooLong(c.MaxIDLife)
	default:
		return command.TooLongLived("an id", "--max-id-life", c.MaxIDLife)
	}
	return nil
}

package room

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// checkLimits returns the refusal of a command, or nil.
func checkLimits(c *capacity.Config, p command.Parts) (refusal command.Reply) {
	for i := 0; i < len(p) && refusal == nil; i++ {
		switch p[i].Kind {
		case command.KindOnce:
			refusal = checkLife(c, p[i+1].Kind, p[i].TTLMs)
		case command.KindReserve:
			refusal = checkLife(c, command.KindHold, p[i].TTLMs)
		case command.KindHold:
			refusal = record.CheckRaisesFit(p.At(i))
		}
	}
	return refusal
}

// checkLife is for a hold, or for the id before a command of any other kind.
func checkLife(c *capacity.Config, of command.Kind, ttlMs int64) command.Reply {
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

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
			if _, ttlMs := r.Once(); c.MaxIDLife > 0 && ttlMs > c.MaxIDLife.Milliseconds() {
				return command.TooLongLived("an id", "--max-id-life", c.MaxIDLife)
			}
		case kind.IsGroup():
			r.Group()
		default:
			var op command.Op
			if r.Op(&op); kind == command.KindReserve && c.MaxHoldLife > 0 && op.TTLMs > c.MaxHoldLife.Milliseconds() {
				return command.TooLongLived("a hold", "--max-hold-life", c.MaxHoldLife)
			}
		}
	}
	return nil
}

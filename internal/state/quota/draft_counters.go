package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// Amend is Put for a counter whose new value was worked out from its present one, and spells an integer or is unchanged.
// It commits the difference. A SET would replace a balance that holds have taken below zero, and lose those holds.
func (d *Draft) Amend(key, data []byte, expiresMs int64) {
	c := d.peek(key)
	if n, ok := spelledInt(data); ok {
		for difference := wide(n).minus(c.balance); difference != (Int128{}); {
			part := difference.clamped()
			d.applySilently(command.Op{Kind: command.KindAdd, Key: key, N: part})
			difference = difference.minus(wide(part))
		}
	}
	d.keepCounter(key, c.expiresMs, expiresMs)
}

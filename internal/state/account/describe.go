package account

import (
	"maps"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

// Describe spells a valid change or payment as it would be typed, for the audit log. The name is in lower case.
func (c *Command) Describe() (name, arguments string) {
	words := append(strings.Fields(syntaxes[c.Op].verb), string(c.Path))
	if c.Op == OpGrant || c.Op == OpRefund {
		words = append(words, string(c.ID), strconv.FormatInt(c.N, 10))
	}
	if c.Promotion {
		words = append(words, "EXPIRES", strconv.FormatInt(c.Expires, 10))
	}
	if ch := c.Change; ch != nil {
		for o := range ch.named().all() {
			if words = append(words, o.String(), Removal); !ch.removed.has(o) {
				words[len(words)-1] = string(ch.given.text(o))
			}
		}
	}
	return strings.ToLower(syntaxes[c.Op].name), strings.Join(words, " ")
}

// elementNames are for the lists in a reply to GET whose items are not maps.
var elementNames = map[string][]string{
	"promotions": {"left", "expires_ms"},
	"refusals":   {"limit", "level", "first_ms", "last_ms", "count"},
}

// NameElements returns the fields of an item in one of the lists of a reply to GET.
func NameElements(list string, item command.Reply) map[string]command.Reply {
	names := elementNames[list]
	if names == nil {
		return maps.Collect(item.Fields())
	}
	fields := map[string]command.Reply{}
	for element := range item.Elements() {
		if len(fields) < len(names) {
			fields[names[len(fields)]] = element
		}
	}
	return fields
}

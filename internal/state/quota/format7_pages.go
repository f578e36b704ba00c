package quota

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// lacksPages is true in format 7, where a collection must fit in its key's value.
func (d *Draft) lacksPages() bool { return d.m.format < format.Eight }

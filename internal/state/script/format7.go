package script

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// mayLearn is false in format 7, where a call with learned keys might go to a replica that cannot read it.
func (w *worker) mayLearn() bool { return w.draft.Format() >= format.Eight }

package upstream

import (
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/wire"
	"github.com/tallyhouse/tallyhouse/internal/serving/session"
	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// EncodeSkews returns what follows frame.SkewsMark, or nothing if there are none.
func EncodeSkews(skews []session.Skew) string {
	if len(skews) == 0 {
		return ""
	}
	var w wire.Writer
	w.Int(len(skews))
	for _, s := range skews {
		w.Bytes([]byte(s.Slots.String()))
		w.Fixed(uint64(s.Ahead))
	}
	return string(w)
}

func readSkews(r *wire.Reader) (skews []session.Skew, err error) {
	for range r.Count(9) {
		ranges, unread := slot.ParseRanges(string(r.Bytes()))
		skews, err = append(skews, session.Skew{Slots: ranges, Ahead: time.Duration(r.Fixed())}), cmp.Or(err, unread)
	}
	return skews, cmp.Or(r.Err(), err)
}

package values

import (
	"strconv"

	"github.com/tallyhouse/tallyhouse/internal/base/glob"
)

// HSCAN and SSCAN go from the newest entry to the oldest, and a cursor is the rank at which the last
// call stopped. New entries come behind that, and a removal only lowers ranks. So an entry that
// is there throughout is shown at least once, which is what Redis promises.

// leastScanned makes a small collection come in one reply, as Redis's does.
const leastScanned, mostScannedBytes = 128, 32 << 10

type scanOptions struct {
	pattern []byte
	count   int64
}

func parseScanOptions(args [][]byte) (o scanOptions, err error) {
	for o = (scanOptions{[]byte("*"), 1}); len(args) > 0; args = args[2:] {
		switch {
		case len(args) > 1 && is(args[0], "match"):
			o.pattern = args[1]
		case len(args) > 1 && is(args[0], "count"):
			if o.count, err = parseInt(args[1]); err != nil {
				return o, err
			} else if o.count < 1 {
				return o, errSyntax
			}
		default:
			return o, errSyntax
		}
	}
	if len(o.pattern) > maxPatternBytes {
		return o, redisError("a pattern may have at most 128 bytes")
	}
	return o, nil
}

// maxPatternBytes bounds the work of matching, which may be its length for each byte that is scanned.
const maxPatternBytes = 128

func scan(t Type) func(*call) error {
	return func(c *call) error {
		cursor, err := strconv.ParseUint(string(c.args[0]), 10, 64)
		if err != nil {
			return redisError("invalid cursor")
		}
		if err := c.open(t); err != nil {
			return err
		}
		o, err := parseScanOptions(c.args[1:])
		if err != nil && c.exists() {
			return err
		}
		to := c.entries.Len()
		if cursor != 0 {
			to = int(min(cursor, uint64(to)))
		}
		from := c.startOfScan(to, max(o.count, leastScanned))
		c.array(2)
		c.bulk(strconv.AppendInt(nil, int64(from), 10))
		return c.bulks(c.matching(from, to, o.pattern))
	}
}

// startOfScan takes at least one entry, however long.
func (c *call) startOfScan(to int, count int64) (from int) {
	size := 0
	for from = to; from > 0 && int64(to-from) < count; from-- {
		e := c.entries.At(from - 1)
		if size += 4 + len(e.Name) + len(e.Value); size > mostScannedBytes && from < to {
			break
		}
	}
	return from
}

func (c *call) matching(from, to int, pattern []byte) (items [][]byte) {
	const comparisonsPerStep = 8
	for _, e := range c.entries.Range(from, to) {
		if c.ks.Spend(len(pattern) * len(e.Name) / comparisonsPerStep); !glob.Match(pattern, e.Name) {
			continue
		}
		if items = append(items, e.Name); c.entriesType == Hash {
			items = append(items, e.Value)
		}
	}
	return items
}

package propose

import (
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

func TestALaneHoldsBackWhatWouldPassItsLimit(t *testing.T) {
	const limit = 4 << 20
	key := strings.Repeat("k", 50)
	large := command.Op{Kind: command.KindSet, Key: []byte(key), N: 1}.Append(nil).Decoded()
	var u unsettledChanges
	for u.limit(limit); u.bytes <= limit; u.bytes += price.MaxAddedBytes(large) {
		if _, held := u.holdBack(large); held {
			return
		}
	}
	t.Errorf("it may add over %d bytes", limit)
}

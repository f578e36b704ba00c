package room

import (
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/claim"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
)

// Commands that arrive together take a tenant as far as their limit and the standing parts.
func TestEachNeedLeavesSomeOfASharesMarginForTheNext(t *testing.T) {
	spend := command.Op{Key: []byte("customer")}
	for _, share := range []int64{16 << 10, 64 << 10, 8 << 20} {
		for _, c := range []struct{ first, later store.Need }{
			{store.NeedNew, store.NeedSmallGrowth}, {store.NeedNew, store.NeedLargeGrowth}, {store.NeedLargeGrowth, store.NeedSmallGrowth}, {store.NeedSmallGrowth, store.NeedRenewal},
		} {
			var rule claimingRule
			if left := rule.limitFor(c.later, share) - rule.limitFor(c.first, share) - claim.StandingBytes(share); left < price.OpGrowth(&spend).Plus(price.BooksFootprint(&spend)).MemoryBytes {
				t.Errorf("%+v: of a share of %d, %d bytes are left", c, share, left)
			}
		}
	}
}

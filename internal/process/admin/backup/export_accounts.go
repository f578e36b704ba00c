package backup

import (
	"bytes"
	"cmp"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// isOfAccounts reports a record of an account, or a tier.
func isOfAccounts(e *entry.Entry) bool {
	tier, _ := e.Tier()
	return e.Kind == record.KindAccount || tier != nil
}

// writeAccounts writes the rows of such an entry. A prefix is matched against a path and a slash, and leaves the tiers out.
func (x Export) writeAccounts(e *entry.Entry, clock command.Time, write func(row) error) (err error) {
	if name, encoded := e.Tier(); name != nil && x.Prefix == "" {
		return write(row{Key: string(name), Kind: "tier", Items: account.DescribeTier(encoded)})
	} else if name != nil {
		return nil
	}
	account.Describe(e.Key, e.Data, inMs(clock), func(d account.Description) {
		r := row{Key: string(d.Path), Kind: d.Kind, Hold: string(d.ID), Items: d.Fields}
		if d.End != 0 {
			r.Expires = time.UnixMilli(d.End).UTC().Format(milliseconds)
		}
		if bytes.HasPrefix(e.Key[:len(d.Path)+1], []byte(x.Prefix)) {
			err = cmp.Or(err, write(r))
		}
	})
	return err
}

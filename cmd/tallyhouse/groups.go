package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhouse/tallyhouse/internal/state/slot"
)

// groupFlags make a new cluster one group of a store.
type groupFlags struct {
	store, slots string
	together     []string
}

func (f *groupFlags) declare(cmd *cobra.Command) {
	// Groups let more machines hold more keys and answer more. They are off because a command's keys must then share a slot;
	// turn them on when one cluster of large machines will not do. The entry journal/1721 has what they cost an edge.
	cmd.Flags().StringVar(&f.store, "store", "", "found one group of the store of this `name`, which no other store may have")
	cmd.Flags().StringVar(&f.slots, "slots", "", "the group's hash `slots`: K/N for part K of N, from 0, or ranges such as 0-5460")
	cmd.Flags().StringSliceVar(&f.together, "together", nil, "`prefixes` whose keys all have one slot, such as a tenant's; the same in every group")
	cmd.MarkFlagsRequiredTogether("store", "slots")
}

// ownership is nil without the flags.
func (f *groupFlags) ownership() (*slot.Ownership, error) {
	if f.store == "" && f.slots == "" {
		if len(f.together) > 0 {
			return nil, errors.New("--together needs --store and --slots")
		}
		return nil, nil
	}
	if err := checkPrefixes(f.together); err != nil {
		return nil, err
	}
	store, err := slot.NewStore(f.store, f.together)
	if err != nil {
		return nil, err
	}
	ranges, err := slot.ParseRanges(f.slots)
	if err != nil {
		return nil, err
	}
	return slot.NewOwnership(store, ranges...)
}

// checkPrefixes catches a slip that could never be mended, since the list is fixed for good.
func checkPrefixes(together []string) error {
	for _, prefix := range together {
		if strings.HasSuffix(prefix, "*") {
			return fmt.Errorf("--together takes plain prefixes with no *, as in acme:,shop:, and not %q", prefix)
		}
	}
	return nil
}

package submit

import (
	"strconv"
	"strings"
)

// lodgerMark is in no user's name, since those have no spaces.
const lodgerMark = " for "

// KeeperFor names a user whom only the payer vouches for. Its scripts have a place of their own,
// but within the payer's room and turns, so that to make up names gains nothing.
func KeeperFor(payer string, lodger uint64) string {
	return payer + lodgerMark + strconv.FormatUint(lodger, 10)
}

// PayerOf undoes KeeperFor, and returns any other name as it is.
func PayerOf(keeper string) string {
	payer, _, _ := strings.Cut(keeper, lodgerMark)
	return payer
}

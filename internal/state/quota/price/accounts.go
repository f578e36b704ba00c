package price

import (
	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// Each kind of record of an account counts as the largest that it could become, so using it never needs room.
// A customer has paid for its statements and its refusals too. Like the other prices, these are part of the format.
const (
	customerMemoryBytes = 2200
	setLevelMemoryBytes = 730
	levelMemoryBytes    = 360
	paymentMemoryBytes  = 64
	openCallMemoryBytes = 80
	receiptMemoryBytes  = 64

	// A level whose name is longer may be rounded up to a coarse size.
	shortLevelNameBytes, longLevelMemoryBytes = 240, 64
)

// AccountSpareBytes is what the table's holes may take for each record, and listedBytes what the lists of ends may.
const AccountSpareBytes, listedBytes = 3, 16

// Each price covers what is really taken, or this does not compile.
const (
	besideAccount = table.IndexBytesPerRecord + AccountSpareBytes
	besideSmall   = besideAccount + table.SmallRecordOverheadBytes
	besideLarge   = besideAccount + table.LargeRecordOverheadBytes

	_ = uint(customerMemoryBytes - (account.MaxCustomerValueBytes + account.MaxStatementsBytes + account.MaxRefusalsBytes + 3*besideLarge + 4))
	_ = uint(setLevelMemoryBytes - (account.MaxSetLevelValueBytes + besideLarge))
	_ = uint(levelMemoryBytes - (account.MaxLevelValueBytes + besideSmall + 2))
	_ = uint(levelMemoryBytes + longLevelMemoryBytes - (account.MaxLevelValueBytes + besideLarge))
	_ = uint(570 - 2 - shortLevelNameBytes - account.MaxLevelValueBytes)
	_ = uint(paymentMemoryBytes - (account.PaymentBytes + besideSmall))
	_ = uint(openCallMemoryBytes - (account.OpenCallBytes + besideSmall + listedBytes))
	_ = uint(receiptMemoryBytes - (account.ReceiptBytes + besideSmall + listedBytes))
)

func accountRecord(memoryBytes int64, valueBytes, nameBytes int) Footprint {
	return Named(memoryBytes, int64(entry.AccountEntryBytes(valueBytes)), nameBytes)
}

// Customer includes its statements and its refusals.
func Customer(nameBytes int) Footprint {
	history := Footprint{SnapshotBytes: int64(entry.AccountEntryBytes(account.MaxStatementsBytes) + entry.AccountEntryBytes(account.MaxRefusalsBytes) + 4)}
	return accountRecord(customerMemoryBytes, account.MaxCustomerValueBytes, 3*nameBytes).Plus(history)
}

// Level is for one below a customer.
func Level(nameBytes int, isSet bool) Footprint {
	switch {
	case isSet:
		return accountRecord(setLevelMemoryBytes, account.MaxSetLevelValueBytes, nameBytes)
	case nameBytes > shortLevelNameBytes:
		return accountRecord(levelMemoryBytes+longLevelMemoryBytes, account.MaxLevelValueBytes, nameBytes)
	}
	return accountRecord(levelMemoryBytes, account.MaxLevelValueBytes, nameBytes)
}

// AccountID is for a payment or a call, and zero for any other kind.
func AccountID(kind account.Kind, nameBytes int, isOpen bool) Footprint {
	switch {
	case kind == account.KindPayment:
		return accountRecord(paymentMemoryBytes, account.PaymentBytes, nameBytes)
	case kind != account.KindCall:
		return Footprint{}
	case isOpen:
		return accountRecord(openCallMemoryBytes, account.OpenCallBytes, nameBytes)
	}
	return accountRecord(receiptMemoryBytes, account.ReceiptBytes, nameBytes)
}

// AccountRecord is what a record counts for. It is zero for no value.
func AccountRecord(kind account.Kind, nameBytes int, value []byte) Footprint {
	switch {
	case value == nil:
		return Footprint{}
	case kind == account.KindCustomer:
		return Customer(nameBytes)
	case kind == account.KindLevel:
		return Level(nameBytes, account.IsSet(value))
	}
	return AccountID(kind, nameBytes, !account.IsReceipt(value))
}

// accountGrowth bounds what an op of KindAccount adds.
func accountGrowth(op *command.Op) Footprint {
	switch r := account.ReachOf(op); {
	case r.Sets && r.Depth == 1:
		return Customer(r.NameBytes)
	case r.Sets:
		return Level(r.NameBytes, true)
	case r.Uses:
		return Level(r.NameBytes, false).Times(int64(r.Depth - 1)).Plus(AccountID(r.ID, r.IDNameBytes, r.MayOpen))
	default:
		return AccountID(r.ID, r.IDNameBytes, false)
	}
}

// AccountChangeBytes is what a record takes among the Changes at most.
func AccountChangeBytes(nameBytes, valueBytes int) int {
	return ChunkBytes + nameBytes + entry.AccountEntryBytes(valueBytes)
}

// accountChangesBytes bounds what an op of KindAccount lists. A deletion lists less than a write of the same records.
func accountChangesBytes(op *command.Op) int {
	r, historyNameBytes := account.ReachOf(op), len(op.Key)+2
	bytes := AccountChangeBytes(len(op.Key), account.MaxCustomerValueBytes) + AccountChangeBytes(historyNameBytes, account.MaxStatementsBytes) +
		AccountChangeBytes(r.IDNameBytes, account.OpenCallBytes)
	below := (r.Depth - 1) * AccountChangeBytes(r.NameBytes, account.MaxSetLevelValueBytes)
	return bytes + max(below, AccountChangeBytes(historyNameBytes, account.MaxRefusalsBytes)) // a refusal writes no level below
}

// longestReportBytes is more than any reply of TH.ACCOUNT GET. No proposer numbers one, so no session keeps it.
const longestReportBytes = 8 << 10

func accountReplyBytes(op *command.Op) int {
	if op.Kind == command.KindAccount && op.Verb() == command.VerbGet {
		return longestReportBytes
	}
	return account.MaxReplyBytes
}

// storedPlanBytes bounds the contents that an op of KindPlan stores. A tier's are more than the op names.
func storedPlanBytes(set *command.Op) int {
	if set.IsOnTier() {
		return max(account.MaxTierBytes, len(set.Facts))
	}
	return len(set.Facts)
}

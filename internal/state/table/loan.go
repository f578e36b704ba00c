package table

// LoanBytes is the size of a Loan.
const LoanBytes = offHeapPageBytes - linkBytes

// StartedLoans may be partly unused, and are among the FixedBytes.
const StartedLoans = 4

// Loan is memory for what belongs with the records but is not one. It comes from
// the same pages, so whatever one of them has given up the other can use.
type Loan struct {
	// Bytes never move, are aligned to eight, and hold anything at first.
	Bytes *[LoanBytes]byte
	first offset // zero on the heap, where pages move
}

// Borrow returns a loan, which lasts until it is given back or the table is closed. It may overlap with Fill.
func (t *Table) Borrow() Loan {
	t.filling.Lock()
	defer t.filling.Unlock()
	if t.warmer != nil {
		first := t.newPage()
		return Loan{(*[LoanBytes]byte)(t.memory[first:]), first}
	}
	last := len(t.spareLoans) - 1
	if last < 0 {
		return Loan{Bytes: new([LoanBytes]byte)}
	}
	loan := t.spareLoans[last]
	t.spareLoans = t.spareLoans[:last]
	return loan
}

// GiveBack ends a loan.
func (t *Table) GiveBack(loan Loan) {
	if loan.first != 0 {
		t.freePage(loan.first)
	} else if len(t.spareLoans) < StartedLoans {
		t.spareLoans = append(t.spareLoans, loan)
	}
}

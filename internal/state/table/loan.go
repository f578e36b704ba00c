package table

// LoanBytes is the size of a Loan.
const LoanBytes = offHeapPageBytes - linkBytes

// Loan is memory for what belongs with the records but is not one. It comes from
// the same pages, so whatever one of them has given up the other can use.
type Loan struct {
	// Bytes never move, are aligned to eight, and hold anything at first.
	Bytes *[LoanBytes]byte
	first offset // zero on the heap, where pages move
}

// Borrow returns a loan, which lasts until it is given back or the table is closed.
func (t *Table) Borrow() Loan {
	if t.warmer != nil {
		first := t.newPage()
		return Loan{(*[LoanBytes]byte)(t.memory[first:]), first}
	}
	loan := t.spareLoan
	if t.spareLoan = (Loan{}); loan.Bytes == nil {
		loan.Bytes = new([LoanBytes]byte)
	}
	return loan
}

// GiveBack ends a loan.
func (t *Table) GiveBack(loan Loan) {
	if loan.first == 0 {
		t.spareLoan = loan
	} else {
		t.freePage(loan.first)
	}
}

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
func (f *Filler) Borrow() Loan {
	f.turns.Lock()
	defer f.turns.Unlock()
	if f.table.warmer != nil {
		first := f.table.newPage()
		return Loan{(*[LoanBytes]byte)(f.table.memory[first:]), first}
	}
	last := len(f.spareLoans) - 1
	if last < 0 {
		return Loan{Bytes: new([LoanBytes]byte)}
	}
	loan := f.spareLoans[last]
	f.spareLoans = f.spareLoans[:last]
	return loan
}

// GiveBack ends a loan.
func (f *Filler) GiveBack(loan Loan) {
	if loan.first != 0 {
		f.table.freePage(loan.first)
	} else if len(f.spareLoans) < StartedLoans {
		f.spareLoans = append(f.spareLoans, loan)
	}
}

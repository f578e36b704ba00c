package quota

import "github.com/tallyhouse/tallyhouse/internal/state/command"

// What plans and joint holds mean while format 8 is in force. A hold that was opened then keeps its rules until it is closed.

// isOfFormat8 is for the record of an open hold.
func (first remembered) isOfFormat8() bool {
	b := first.contents(command.TypeDraws)
	return len(b) < drawsHeadBytes || b[0]&drawsOfFormat9 == 0
}

// dropBorrowedHolds is for a SET. Such holds would give the new balance what it never had.
func (e *txn) dropBorrowedHolds(c *cell) {
	if expiresMs := c.expiresMs; c.holds.borrowed && c.balance.less(Int128{}) {
		e.clear(c)
		c.expiresMs = expiresMs
	}
}

// roomBeside is what a source can give while its counter holds so much, some of which may be
// allowance. A debt beyond the overdraft leaves the allowance whole, but what is held does not.
func (src *source) roomBeside(held Int128) int64 {
	room := wide(src.allowanceLeft()).minus(held)
	if credit := src.owned.Plus(src.overdraft); credit.positive() {
		room = room.plus(credit)
	}
	return room.amount()
}

// reviewOfFormat8 knows a limit only by its end, or by how much time has passed.
func (d *draw) reviewOfFormat8(op *command.Op, c *cell) (refundable bool) {
	switch op.Kind {
	case command.KindWindow:
		return c.ends == d.at
	case command.KindSlide:
		return countsAt(c.now, d.at, op.PeriodMs)
	}
	return d.reviewBucket(op, c)
}

func (d *draw) noteOfFormat8(op *command.Op, c *cell) {
	switch {
	case op.Kind == command.KindTake:
		bucketMeter{}.note(d, op, c)
	case op.Kind == command.KindWindow:
		d.at = c.ends
	case d.refundable == 0:
		d.at = c.now
	}
}

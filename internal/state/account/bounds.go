package account

// No sum passes maxSum. A spender can take one there, so that must not make a request or an end fail:
// counts of tokens and units stop at the bound, and so does a customer's money.

// moneyRoom is how much more a customer can ever be charged.
func (w *wallet) moneyRoom() int64 { return maxSum - max(w.spent(), -w.balance()) }

// holdsHaveRoom reports whether the open calls can hold so much more.
func (cu *customerRecord) holdsHaveRoom(more *Amounts) bool {
	return max(cu.holds.of(Tokens)+more[Tokens], cu.holds.of(Units)+more[Units]) <= maxSum
}

// stopCounts takes back to the bound whatever a charge has taken past it.
func (ch *chain) stopCounts() {
	totals := &ch.customer.totals
	totals[totalTokens] = min(totals[totalTokens], maxSum)
	totals[totalUnits] = min(totals[totalUnits], maxSum)
	for _, l := range ch.levels {
		l.inDay.stopAtBound()
		l.inPeriod.stopAtBound()
	}
}

func (a *Amounts) stopAtBound() {
	for m := range a {
		a[m] = min(a[m], maxSum)
	}
}

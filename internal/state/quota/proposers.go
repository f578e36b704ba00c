package quota

// Among is for a change of members. What has been admitted goes on counting. Call [Machine.SetProposers] too.
func (a *Admission) Among(self, proposers int) {
	a.proposers = int64(proposers)
	a.claims.book.Among(self, proposers)
	a.divide()
}

// SetProposers takes the number that its Admission has been given.
func (m *Machine) SetProposers(proposers int) { m.crowds.proposers = int64(proposers) }

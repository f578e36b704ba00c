package quota

// debtGraceMs is for how long a key outlasts a shortfall that its open holds may yet make good. It must be the same on every replica.
const debtGraceMs = 24 * hourMs

// keepDebts sees that no debt ends with the expiry of its key. It follows a SPEND that has been charged or closed.
//
// A key that would owe something even if all its holds came back loses its expiry. One that owes only while they
// are open is merely given time for them to end, or what they give back would turn a promotion into lasting credit.
func (s *spending) keepDebts() {
	if s.e.rules.debtsExpire {
		return
	}
	for i := range s.all.ops {
		c := s.cell(i)
		if !s.all.ops[i].IsSource() || !s.sources[i].hasPaid || c.expiresMs == 0 || !c.balance.less(Int128{}) {
			continue
		}
		c.change()
		if s.e.balanceWithHolds(&c.value).less(Int128{}) {
			c.expiresMs = 0
		} else {
			c.expiresMs = max(c.expiresMs, c.nowMs()+debtGraceMs)
		}
	}
}

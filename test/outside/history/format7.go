package history

// In format 7, settling leaves no trace, and a repeated reserve is granted whatever its amount. The other checks
// of its TH.ALL are charged again. A counter that is renamed, replaced by RENAME or made a string loses its holds.

func (m moment) runInFormat7(c command, key string, words []string) string {
	hadHolds := m.hasHolds(key)
	if words[0] == "TH.RESERVE" && m.has(holdName(key, words[2])) {
		return m.decision(true, key)
	}
	if words[0] == "RENAME" && m.has(key) && !m.state[key].isLimiter() {
		m.dropHolds(key)
		m.dropHolds(words[2])
	}
	reply := c.do(m, key, words[2:])
	if words[0] == "TH.SETTLE" {
		delete(m.state, holdName(key, words[2]))
	}
	if hadHolds && !m.state[key].isCounter() {
		m.dropHolds(key)
	}
	return reply
}

package admit

// Pass leaves the command that Next has just returned where it is, and hides its
// source until Resume. It is for a command that the owner has no room for yet, and
// that must neither be refused nor hold up others. It reports false, and does
// nothing, unless the command is of a deep pipeline that names no deadline.
func (q *Queue) Pass() bool {
	if !q.users.front.sources.front.mayPass() {
		return false
	}
	q.Postpone()
	return true
}

// Postpone is Pass for any source. Its commands are refused as usual if that makes them late.
func (q *Queue) Postpone() {
	s := q.users.front.sources.leave()
	q.passed = append(q.passed, passed{s, s.queued})
	q.adjust(s, -s.queued, 0, true)
}

func (s *Source) mayPass() bool { return s.deep && s.oldest().timeout == 0 }

type passed struct {
	source   *Source
	commands int
}

// Resume undoes every Pass and Postpone. It must come before any Submit, Close or Tend.
func (q *Queue) Resume() {
	for _, p := range q.passed {
		q.adjust(p.source, p.commands, 0, true)
		p.source.user.sources.join(p.source)
		q.users.join(p.source.user)
	}
	clear(q.passed)
	q.passed = q.passed[:0]
}

package resp

// Two kinds of command need no place in the gate: those of a chain, and one that is alone in the
// pipeline, as most of a gateway's are. They stay in their slots until the moment that they are sent, so one
// ticket serves them all and stays in the cache. A lone command gets its place after all, if another follows it.

// bypass is a pipeline's state for that.
type bypass struct {
	// The unanswered commands with tags in [from, to) have yet to be sent.
	from, to uint64
	// isLone means that the oldest command has gone this way, and is not of a chain.
	isLone bool
}

func (p *pipeline) bypassGate(tag uint64) {
	if p.bypass.from == p.bypass.to {
		p.bypass.from = tag
	}
	p.bypass.to = tag + 1
}

// releaseBypassed has the gate release the next of those, if it is a command.
func (p *pipeline) releaseBypassed() {
	tag := p.bypass.from
	if p.bypass.from++; tag >= p.head && !p.slot(tag).answered {
		p.gate.Pass(tag, p.command(tag))
	}
}

// placeLone leaves the gate as if the lone command had gone through it.
func (p *pipeline) placeLone() {
	wasSent := p.slot(p.head).awaits
	p.bypass = bypass{}
	if p.gate.Admit(p.head, p.command(p.head)); wasSent {
		p.awaitReply(p.gate.Release())
	}
}

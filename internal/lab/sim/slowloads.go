package sim

import "time"

// A simulated load takes no time. So a machine may sit out as long as it would have taken, and hear nothing meanwhile.

// sitOutLoad follows an Open, which has read so many bytes of the saved state.
func (p *process) sitOutLoad(bytes int64) {
	if p.loadTimePerByte == 0 {
		return
	}
	node := p.node
	p.paused, p.loading = true, true
	p.w.after(p.walkTime+time.Duration(bytes)*p.loadTimePerByte, func() {
		if p.node == node {
			p.loading = false
			p.resume()
		}
	})
}

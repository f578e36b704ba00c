package resp

import (
	"github.com/tallyhouse/tallyhouse/internal/serving/admit/share"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/limit"
)

// account is what a connection holds, and who pays for it.
type account struct {
	// charge is what it has taken of its user's buffers.
	buffers   *share.Portion
	charge    int
	overdraft overdraft
	// stranger pays in their place, until somebody has logged in.
	stranger       *limit.Stranger
	handshakeBytes int64
}

// settle reports false if a stranger cannot pay. A small charge is never lowered, and buffers
// are reused, so in a steady state this writes nothing that other connections read.
func (a *account) settle(bytes int) bool {
	if a.stranger != nil {
		return a.stranger.Pay(bytes, a.handshakeBytes)
	}
	if bytes > a.charge || a.charge > 2*lentBytes {
		a.setCharge(bytes)
	}
	return true
}

func (a *account) setCharge(bytes int) {
	if change := bytes - a.charge; change != 0 {
		a.buffers.Overdraw(change)
		a.overdraft.follow(change, a.buffers.Free())
		a.charge = bytes
	}
}

func (a *account) isStarved() bool { return a.charge > allowanceBytes && a.buffers.Free() < 0 }

// moveTo changes the payer.
func (a *account) moveTo(buffers *share.Portion) {
	a.leaveStrangers()
	a.buffers.Return(a.charge)
	a.stranger, a.buffers, a.charge = nil, buffers, 0
}

// leaveStrangers changes no field, so a connection that ends may call it without its lock.
func (a *account) leaveStrangers() {
	if a.stranger != nil {
		a.stranger.Leave()
	}
}

// release gives back all that the user has paid, even for what a broken socket left unsent.
func (a *account) release() {
	a.setCharge(0)
	a.overdraft.cover(0, nil)
}

package store

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/price"
)

// sweepPace turns growth into sweeping, for the records or for the sessions.
//
// The sweeper must go once round them while they grow by a certain amount, the
// lap's length. What is there after a lap was alive during it, or has been added
// since it began. So they never take more than was alive, and one lap's length.
//
// A lap is as long as the room that is left, so that garbage does not fill a store
// that has room, and no longer than half of what is in use, so that it does not take
// memory that the store would otherwise never touch. A new record thus pays for
// visiting two others in a store that is half full, and twenty at 95%.
type sweepPace struct {
	// paid is the size up to which growth has been charged for. Only sweeping lowers
	// it, so the room that one command frees is free of charge to the next.
	paid     price.Footprint
	OwedLaps float64
	// travelled is all the laps that the sweeper has made.
	travelled float64
	// freed is what it has reclaimed in a lane, until the whole store's pace hears of that.
	freed price.Footprint
}

// charge takes note of the size that commands have brought about, and returns its growth.
func (p *sweepPace) charge(size, limit price.Footprint) (grown price.Footprint) {
	if size.Within(p.paid) {
		return price.Footprint{}
	}
	grown = size.Minus(p.paid).AtLeast(price.Footprint{})
	fullness := size.PartOf(limit)
	lap := max(min(1-fullness, fullness/2), 1.0/capacity.ShortestLap)
	p.paid, p.OwedLaps = p.paid.Plus(grown), min(p.OwedLaps+grown.PartOf(limit)/lap, 1)
	return grown
}

// waive lets some growth go free of charge.
func (p *sweepPace) waive(growth price.Footprint) { p.paid = p.paid.Plus(growth) }

// advanced counts a step of the sweeper. No more than one step can be paid in
// advance: earlier ones say nothing about what has ended since.
func (p *sweepPace) advanced(laps float64) {
	p.OwedLaps = max(p.OwedLaps, 0) - laps
	p.travelled += laps
}

func (p *sweepPace) reclaimed(freed price.Footprint) {
	p.paid = p.paid.Minus(freed)
	p.freed = p.freed.Plus(freed)
}

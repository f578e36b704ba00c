package replica

import (
	"math"
	"testing"
	"time"
)

// chase models two busy lanes and a peer that starts three seconds behind. It
// returns the lanes' rates and the peer's gap after ten more.
func chase(offered [2]float64, peerSpeed float64) (rates [2]float64, gap float64) {
	const step, learnCost, perExtension = time.Millisecond, 300 * time.Nanosecond, 1000
	const frozenUntil, measuredFrom, end = 4 * time.Second, 7 * time.Second, 14 * time.Second
	var brakes [2]brake
	var proposed [2]uint64
	var applied, peer uint64
	for now := step; now <= end; now += step {
		before := applied
		for lane := range brakes {
			if commands := uint64(offered[lane] * step.Seconds()); brakes[lane].allows(now, 2, before, proposed[lane]) {
				proposed[lane], applied = proposed[lane]+commands, applied+commands
				if now > measuredFrom {
					rates[lane] += float64(commands) / (end - measuredFrom).Seconds()
				}
			}
		}
		if now < time.Second {
			peer = applied
		} else if now > frozenUntil {
			peer = min(applied, peer+uint64(peerSpeed*step.Seconds()))
		}
		for lane := range brakes {
			b := &brakes[lane]
			if b.learnTime += time.Duration(applied-before) * learnCost; now%brakePeriod == 0 {
				here := milestone{base: applied / perExtension, applied: applied}
				here.peers[2] = peer / perExtension
				b.adjust(now, here)
			}
		}
	}
	return rates, float64(applied - peer)
}

func TestTheBrake(t *testing.T) {
	const million = 1e6
	for _, c := range []struct {
		name          string
		offered, want [2]float64 // in millions a second
		peerSpeed     float64
	}{
		{"leaves a fifth of the laggard's speed", [2]float64{1, 1}, [2]float64{0.8, 0.8}, 2},
		{"takes from the busy lane", [2]float64{1.8, 0.2}, [2]float64{1.4, 0.2}, 2},
		{"gives a sick peer only so much", [2]float64{1, 1}, [2]float64{0.667, 0.667}, 0.1},
		{"gives nothing to a peer that stands still", [2]float64{1, 1}, [2]float64{1, 1}, 0},
		{"gives nothing to a peer that gains anyway", [2]float64{1, 1}, [2]float64{1, 1}, 3},
		{"does nothing at an ordinary rate", [2]float64{0.4, 0.4}, [2]float64{0.4, 0.4}, 0.1},
	} {
		rates, gap := chase([2]float64{c.offered[0] * million, c.offered[1] * million}, c.peerSpeed*million)
		for lane, rate := range rates {
			if math.Abs(rate/million/c.want[lane]-1) > 0.03 {
				t.Errorf("it %s: got %.0f a second with a gap of %.0f, want %v million", c.name, rates, gap, c.want)
			}
		}
	}
}

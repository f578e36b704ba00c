package admit

import "math"

// line is a queue of things that take turns, linked through their places. It is
// deficit round robin: whoever overdraws a turn sits out others to pay for it.
type line[T interface {
	comparable
	placed() *place[T]
}] struct {
	front, back T
	length      int
}

type place[T any] struct {
	behind T
	inLine bool
	// spent is the cost that has been sent, and not yet paid for with a turn.
	spent int
}

func (p *place[T]) placed() *place[T] { return p }

// next returns the item whose turn it is. The line must not be empty.
func (l *line[T]) next(turn int) T {
	for p := l.front.placed(); p.spent >= turn; p = l.front.placed() {
		if l.length == 1 {
			p.spent = 0 // nobody was kept waiting
		} else {
			l.join(l.endTurn(turn))
		}
	}
	return l.front
}

// leftOf is what the front has left of its turn, which has no end if it is alone.
func (l *line[T]) leftOf(turn int) int {
	if l.length == 1 {
		return math.MaxInt32
	}
	return turn - l.front.placed().spent
}

// spend charges the front, if it has kept anybody waiting.
func (l *line[T]) spend(cost int) {
	if l.length > 1 {
		l.front.placed().spent += cost
	}
}

// endTurn removes the front. What it has overdrawn is still owed when it joins again.
func (l *line[T]) endTurn(turn int) T {
	p := l.front.placed()
	p.spent = max(p.spent-turn, 0)
	return l.leave()
}

// join does nothing if the item is in line already.
func (l *line[T]) join(item T) {
	if item.placed().inLine {
		return
	}
	if item.placed().inLine = true; l.length == 0 {
		l.front = item
	} else {
		l.back.placed().behind = item
	}
	l.back = item
	l.length++
}

// leave removes the front.
func (l *line[T]) leave() T {
	item, p := l.front, l.front.placed()
	l.front, *p = p.behind, place[T]{spent: p.spent}
	if l.length--; l.length == 0 {
		l.back = l.front
	}
	return item
}

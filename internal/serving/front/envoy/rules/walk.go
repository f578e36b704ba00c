package rules

// strideBytes of a value are looked at together.
const strideBytes = 1 << 10

// Walk finds the rule that Match would, for a descriptor that passes by in pieces and cannot be kept.
// However long a value is, it holds only a stride of it, and as much as the longest text in the rules.
type Walk struct {
	at      *node // nil at a dead end
	longest int
	// inAccounts is the domain's HasAccounts. hasLevel says that the descriptor names one.
	inAccounts, hasLevel bool
	// isEnd says that it has come by a node which leads only to ends.
	isEnd bool
	key   []byte
	// window is the value so far, without its first offset bytes.
	window []byte
	offset int
	// fittings are the patterns that may yet fit, once offset is above zero.
	fittings []fitting
}

// Begin starts a descriptor. The domain is nil if it has no rules.
func (w *Walk) Begin(d *Domain) {
	w.isEnd = false
	if w.at, w.inAccounts, w.hasLevel = nil, false, false; d != nil {
		w.at, w.longest, w.inAccounts = &d.root, d.longest, d.HasAccounts
	}
}

// Key takes the next piece of an entry's key. All of that must come before any of the value.
func (w *Walk) Key(piece []byte) {
	if len(w.key)+len(piece) > w.longest {
		w.at = nil
		return
	}
	w.key = append(w.key, piece...)
}

// Value takes the next piece of an entry's value.
func (w *Walk) Value(piece []byte) {
	for w.at != nil && len(piece) > 0 {
		if len(w.window) == w.longest+strideBytes {
			w.slide()
		}
		step := min(len(piece), w.longest+strideBytes-len(w.window))
		w.window, piece = append(w.window, piece[:step]...), piece[step:]
	}
}

// slide forgets a stride. What stays is enough to find a part of a pattern that has only begun.
func (w *Walk) slide() {
	if w.offset == 0 {
		head := string(w.window)
		for _, pattern := range w.at.patterns {
			if f, begins := beginFitting(pattern, head); begins && pattern.Key == string(w.key) {
				w.fittings = append(w.fittings, f)
			}
		}
	}
	if len(w.fittings) > 0 {
		window := string(w.window)
		for i := range w.fittings {
			w.fittings[i].advance(window, w.offset)
		}
	}
	w.window, w.offset = w.window[:copy(w.window, w.window[strideBytes:])], w.offset+strideBytes
}

// Step ends an entry.
func (w *Walk) Step() {
	w.hasLevel = w.hasLevel || w.inAccounts && string(w.key) == LevelKey
	if w.at != nil && string(w.key) != HitsKey && !(w.inAccounts && w.at.passesOver(string(w.key))) {
		w.at = w.child()
		w.isEnd = w.isEnd || w.at != nil && w.at.leadsToEnds
	}
	w.key, w.window, w.offset, w.fittings = w.key[:0], w.window[:0], 0, w.fittings[:0]
}

func (w *Walk) child() *node {
	window := string(w.window)
	if w.offset == 0 {
		return w.at.child(Entry{string(w.key), window})
	}
	for _, f := range w.fittings {
		if f.advance(window, w.offset) {
			return f.pattern
		}
	}
	return w.at.children[Entry{Key: string(w.key)}]
}

// Rule returns that of a descriptor that ends here, or nil.
func (w *Walk) Rule() *Rule {
	switch {
	case w.at != nil && w.at.rule != nil:
		return w.at.rule
	case w.hasLevel:
		return missingStep(w.isEnd)
	}
	return nil
}

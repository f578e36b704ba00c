// Package glob matches names against the patterns of Redis's scans.
package glob

// Match reports whether text matches a pattern of SCAN or CONFIG GET, with
// *, ?, [a-z], [^a] and backslash. Only the latest * is ever retried, so no
// pattern costs more than its length times the text's.
func Match(pattern, text []byte) bool {
	p, t := 0, 0
	star, starText := -1, 0
	for t < len(text) {
		if p < len(pattern) && pattern[p] == '*' {
			p++
			star, starText = p, t
			continue
		}
		if size, ok := matchOne(pattern[p:], text[t]); ok {
			p, t = p+size, t+1
			continue
		}
		if star < 0 {
			return false
		}
		starText++
		p, t = star, starText
	}
	for p < len(pattern) && pattern[p] == '*' {
		p++
	}
	return p == len(pattern)
}

// matchOne matches one byte against the pattern's first element, and returns
// that element's size.
func matchOne(pattern []byte, c byte) (size int, ok bool) {
	switch {
	case len(pattern) == 0:
		return 0, false
	case pattern[0] == '?':
		return 1, true
	case pattern[0] == '[':
		return matchClass(pattern, c)
	case pattern[0] == '\\' && len(pattern) > 1:
		return 2, pattern[1] == c
	}
	return 1, pattern[0] == c
}

func matchClass(pattern []byte, c byte) (size int, ok bool) {
	at := 1
	negated := at < len(pattern) && pattern[at] == '^'
	if negated {
		at++
	}
	for ; at < len(pattern) && pattern[at] != ']'; at++ {
		from, to := pattern[at], pattern[at]
		if from == '\\' && at+1 < len(pattern) {
			at++
			from, to = pattern[at], pattern[at]
		} else if at+2 < len(pattern) && pattern[at+1] == '-' {
			at += 2
			to = pattern[at]
		}
		ok = ok || min(from, to) <= c && c <= max(from, to)
	}
	return min(at+1, len(pattern)), ok != negated
}

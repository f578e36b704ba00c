package lua

import (
	"strings"

	glua "github.com/tallyhouse/tallyhouse/third_party/gopher-lua"
)

// matcher matches Lua's patterns (section 5.4.1 of its manual) by backtracking. That can
// take exponential time, so it pays for every character that it tries.
type matcher struct {
	frame
	subject, pattern string
	anchored         bool
	captures         []capture
	nesting          int
}

type capture struct{ start, end int }

const (
	maxCaptures = 32 // as in Lua

	noMatch = -1
	// These are the ends of a capture that is still open, and of one that is only a position.
	unfinished = -1
	positional = -2
)

func newMatcher(f frame, mayAnchor bool) *matcher {
	m := &matcher{frame: f, subject: f.string(1), pattern: f.string(2)}
	f.allocate(bytesPerClosure)
	f.scan(f.Get(2))
	m.pattern, _, _ = strings.Cut(m.pattern, "\x00")
	if mayAnchor {
		m.pattern, m.anchored = strings.CutPrefix(m.pattern, "^")
	}
	return m
}

// matchAt returns the end of a match that begins at s, or noMatch.
func (m *matcher) matchAt(s int) int {
	m.captures, m.nesting = m.captures[:0], 0
	return m.match(s, m.pattern)
}

// search finds the first match at or after s.
func (m *matcher) search(s int) (start, end int) {
	for ; s <= len(m.subject); s++ {
		if end = m.matchAt(s); end != noMatch || m.anchored {
			return s, end
		}
	}
	return s, noMatch
}

// match matches the rest p of the pattern against the subject from s on.
func (m *matcher) match(s int, p string) (end int) {
	if m.nesting++; m.nesting > maxDepth {
		m.stop("ERR script stopped: pattern too complex")
	}
	for p != "" && s != noMatch {
		m.spend(1)
		s, p = m.step(s, p)
	}
	m.nesting--
	return s
}

// step matches the first item of p. One that may have to backtrack matches the rest too.
func (m *matcher) step(s int, p string) (end int, rest string) {
	switch {
	case strings.HasPrefix(p, "()"):
		return m.open(capture{s, positional}, p[2:]), ""
	case p[0] == '(':
		return m.open(capture{s, unfinished}, p[1:]), ""
	case p[0] == ')':
		return m.close(s, p[1:]), ""
	case p == "$":
		return endIf(s == len(m.subject), s), ""
	case strings.HasPrefix(p, "%b"):
		if len(p) < len("%b()") {
			m.fail("unbalanced pattern")
		}
		return m.balanced(s, p[2], p[3]), p[4:]
	case strings.HasPrefix(p, "%f"):
		if !strings.HasPrefix(p, "%f[") {
			m.fail("missing '[' after '%%f' in pattern")
		}
		set, rest := m.cutClass(p[2:])
		return endIf(!m.inClass(set, m.byteAt(s-1)) && m.inClass(set, m.byteAt(s)), s), rest
	case len(p) > 1 && p[0] == '%' && isDigit(p[1]):
		return m.backReference(s, int(p[1])-'1'), p[2:]
	}
	class, rest := m.cutClass(p)
	if rest != "" && strings.IndexByte("?*+-", rest[0]) >= 0 {
		return m.repeat(s, class, rest[0], rest[1:])
	}
	return endIf(m.accepts(class, s), s+1), rest
}

func endIf(matched bool, end int) int {
	if matched {
		return end
	}
	return noMatch
}

func (m *matcher) byteAt(s int) byte {
	if s < 0 || s >= len(m.subject) {
		return 0
	}
	return m.subject[s]
}

func (m *matcher) repeat(s int, class string, quantifier byte, p string) (end int, rest string) {
	if quantifier == '-' {
		for end = m.match(s, p); end == noMatch && m.accepts(class, s); end = m.match(s, p) {
			s++
		}
		return end, ""
	}
	least, most := s, s
	for (quantifier != '?' || most == s) && m.accepts(class, most) {
		most++
	}
	if quantifier == '+' {
		least++
	}
	for ; most > least; most-- {
		if end = m.match(most, p); end != noMatch {
			return end, ""
		}
	}
	return endIf(most == least, least), p
}

func (m *matcher) open(c capture, p string) int {
	if len(m.captures) == maxCaptures {
		m.fail("too many captures")
	}
	m.captures = append(m.captures, c)
	end := m.match(c.start, p)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) close(s int, p string) int {
	for i := len(m.captures) - 1; i >= 0; i-- {
		if m.captures[i].end == unfinished {
			m.captures[i].end = s
			end := m.match(s, p)
			if end == noMatch {
				m.captures[i].end = unfinished
			}
			return end
		}
	}
	return m.fail("invalid pattern capture")
}

func (m *matcher) balanced(s int, opening, closing byte) int {
	if s == len(m.subject) || m.subject[s] != opening {
		return noMatch
	}
	for open := 1; s+1 < len(m.subject); {
		m.spend(1)
		switch s++; m.subject[s] {
		case closing:
			if open--; open == 0 {
				return s + 1
			}
		case opening:
			open++
		}
	}
	return noMatch
}

func (m *matcher) backReference(s, i int) int {
	if i < 0 || i >= len(m.captures) || m.captures[i].end == unfinished {
		m.fail("invalid capture index")
	}
	c := m.captures[i]
	if c.end == positional {
		return noMatch
	}
	m.spend((c.end - c.start) / bytesCopiedPerStep)
	return endIf(strings.HasPrefix(m.subject[s:], m.subject[c.start:c.end]), s+c.end-c.start)
}

// cutClass splits off what matches one character: x, %x or [set].
func (m *matcher) cutClass(p string) (class, rest string) {
	end := 1
	switch p[0] {
	case '%':
		if end++; len(p) < end {
			m.fail("malformed pattern (ends with '%%')")
		}
	case '[':
		if strings.HasPrefix(p, "[^") {
			end++
		}
		for first := end; end >= len(p) || end == first || p[end] != ']'; end++ {
			if end >= len(p) {
				m.fail("malformed pattern (missing ']')")
			}
			if p[end] == '%' {
				end++
			}
		}
		end++
		m.spend(end / slotsScannedPerStep)
	}
	return p[:end], p[end:]
}

func (m *matcher) accepts(class string, s int) bool {
	return s < len(m.subject) && m.inClass(class, m.subject[s])
}

func (m *matcher) inClass(class string, c byte) bool {
	m.spend(1 + len(class)/slotsScannedPerStep)
	switch class[0] {
	case '.':
		return true
	case '%':
		return inNamedClass(class[1], c)
	case '[':
		set, negated := strings.CutPrefix(class[1:len(class)-1], "^")
		return inSet(set, c) != negated
	}
	return class[0] == c
}

func inSet(set string, c byte) (found bool) {
	for set != "" && !found {
		switch {
		case len(set) > 1 && set[0] == '%':
			found, set = inNamedClass(set[1], c), set[2:]
		case len(set) > 2 && set[1] == '-':
			found, set = set[0] <= c && c <= set[2], set[3:]
		default:
			found, set = set[0] == c, set[1:]
		}
	}
	return found
}

func isDigit(c byte) bool  { return c-'0' < 10 }
func isLower(c byte) bool  { return c-'a' < 26 }
func isUpper(c byte) bool  { return c-'A' < 26 }
func isLetter(c byte) bool { return isLower(c) || isUpper(c) }

// inNamedClass is for the classes such as %a, whose capitals are their opposites.
func inNamedClass(name, c byte) bool {
	if !isLetter(name) {
		return name == c
	}
	var in bool
	switch name | ' ' {
	case 'a':
		in = isLetter(c)
	case 'c':
		in = c < ' ' || c == 0x7f
	case 'd':
		in = isDigit(c)
	case 'l':
		in = isLower(c)
	case 'p':
		in = ' ' < c && c < 0x7f && !isLetter(c) && !isDigit(c)
	case 's':
		in = c == ' ' || '\t' <= c && c <= '\r'
	case 'u':
		in = isUpper(c)
	case 'w':
		in = isLetter(c) || isDigit(c)
	case 'x':
		in = isDigit(c) || (c|' ')-'a' < 6
	case 'z':
		in = c == 0
	default:
		return name == c
	}
	return in != isUpper(name)
}

// captured is a capture's value. With no captures, the first is the whole match.
func (m *matcher) captured(i int, whole capture) glua.LValue {
	c := whole
	if i < len(m.captures) {
		c = m.captures[i]
	} else if i > 0 {
		m.fail("invalid capture index")
	}
	m.allocate(bytesPerString)
	switch c.end {
	case unfinished:
		m.fail("unfinished capture")
	case positional:
		return glua.LNumber(c.start + 1)
	}
	return glua.LString(m.subject[c.start:c.end])
}

func (m *matcher) pushCaptures(whole capture, atLeast int) int {
	n := max(len(m.captures), atLeast)
	for i := range n {
		m.Push(m.captured(i, whole))
	}
	return n
}

// find is string.find, and without positions string.match.
func find(f frame, positions bool) int {
	m := newMatcher(f, true)
	from := min(max(fromStart(f.intOr(3, 1), len(m.subject))-1, 0), len(m.subject))
	if positions && (glua.LVAsBool(f.Get(4)) || !m.anchored && !strings.ContainsAny(m.pattern, "^$*+?.([%-")) {
		return findPlain(f, m.subject, f.string(2), from)
	}
	start, end := m.search(from)
	switch {
	case end == noMatch:
		return f.returns(glua.LNil)
	case positions:
		return f.returnInt(start+1) + f.returnInt(end) + m.pushCaptures(capture{start, end}, 0)
	}
	return m.pushCaptures(capture{start, end}, 1)
}

// findPlain does not use strings.Index, whose worst case could not be paid for as it goes.
func findPlain(f frame, subject, wanted string, from int) int {
	for ; from+len(wanted) <= len(subject); from++ {
		if wanted != "" {
			skipped := strings.IndexByte(subject[from:], wanted[0])
			if skipped < 0 {
				f.spend((len(subject) - from) / bytesCopiedPerStep)
				break
			}
			from += skipped
			f.spend(1 + (skipped+len(wanted))/bytesCopiedPerStep)
		}
		if strings.HasPrefix(subject[from:], wanted) {
			return f.returnInt(from+1) + f.returnInt(from+len(wanted))
		}
	}
	return f.returns(glua.LNil)
}

func gmatch(f frame) int {
	m, from := newMatcher(f, false), 0
	return f.returns(f.iterator(func(f frame) int {
		m.frame = f
		start, end := m.search(from)
		if end == noMatch {
			return 0
		}
		from = max(end, start+1)
		return m.pushCaptures(capture{start, end}, 1)
	}))
}

func gsub(f frame) int {
	m, out := newMatcher(f, true), f.builder()
	most := f.intOr(4, len(m.subject)+1)
	if kind := f.Get(3).Type(); !glua.LVCanConvToString(f.Get(3)) && kind != glua.LTTable && kind != glua.LTFunction {
		f.badArgument(3, "string/function/table expected")
	}
	var from, copied, count int
	for count < most && !(m.anchored && count > 0) {
		start, end := m.search(from)
		if end == noMatch {
			break
		}
		f.spend(stepsPerLibraryCall)
		out.add(m.subject[copied:start])
		m.replace(&out, capture{start, end})
		from, copied, count = max(end, start+1), end, count+1
	}
	out.add(m.subject[copied:])
	return f.returns(out.value(), glua.LNumber(count))
}

// replace appends what gsub's third argument makes of a match.
func (m *matcher) replace(out *builder, whole capture) {
	var value glua.LValue
	switch with := m.Get(3).(type) {
	case *glua.LTable:
		key := m.captured(0, whole)
		m.scan(key)
		value = m.GetTable(with, key)
	case *glua.LFunction:
		m.Push(with)
		m.Call(m.pushCaptures(whole, 1), 1)
		value = m.Get(-1)
		m.Pop(1)
	default:
		m.expand(out, m.string(3), whole)
		return
	}
	m.spend(stepsPerConversion)
	text, ok := toString(value)
	if glua.LVIsFalse(value) {
		text = m.subject[whole.start:whole.end]
	} else if !ok {
		m.fail("invalid replacement value (a %s)", value.Type())
	}
	out.add(text)
}

func (m *matcher) expand(out *builder, template string, whole capture) {
	for {
		literal, rest, found := strings.Cut(template, "%")
		if out.add(literal); !found {
			return
		}
		m.spend(stepsPerLibraryCall)
		switch {
		case rest == "":
			out.addByte(0) // Lua 5.1 reads the string's terminator
			return
		case rest[0] == '0':
			out.add(m.subject[whole.start:whole.end])
		case isDigit(rest[0]):
			text, _ := toString(m.captured(int(rest[0]-'1'), whole))
			out.add(text)
		default:
			out.addByte(rest[0])
		}
		template = rest[1:]
	}
}

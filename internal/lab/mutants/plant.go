package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// A match is a hunk, and the place in the product at which its quote begins.
type match struct {
	hunk
	place
	// quote is the hunk's words, and quote[from:to] are those that it removes.
	quote    []word
	from, to int
	// whole is false if the lines around the removed ones have changed.
	whole bool
}

// find looks for a hunk in the whole product. Code with the shape of all its
// lines will do, whatever the names. Failing that, so will the removed lines
// alone, if their names are still the same. Of several such places it takes
// the one that has the most words in common with the hunk.
func (p *product) find(h hunk) (match, error) {
	m := match{hunk: h, quote: h.quoted(), from: len(scanLines(h.before))}
	m.to = m.from + len(scanLines(h.removed))
	places := p.sameShape(m.quote)
	if m.whole = len(places) > 0; !m.whole {
		for _, start := range p.sameShape(m.quote[m.from:m.to]) {
			if sameWords(start, m.quote[m.from:m.to]) == m.to-m.from {
				places = append(places, start.plus(-m.from))
			}
		}
	}
	likeness := func(start place) int {
		if start.file.path == h.path {
			return 2*sameWords(start, m.quote) + 1
		}
		return 2 * sameWords(start, m.quote)
	}
	slices.SortFunc(places, func(a, b place) int { return likeness(b) - likeness(a) })
	if lines := strings.Join(h.removed, "\n"); len(places) == 0 {
		return m, fmt.Errorf("this code of %s is gone:\n%s", h.path, lines)
	} else if len(places) > 1 && likeness(places[0]) == likeness(places[1]) {
		return m, fmt.Errorf("this code is in both %s and %s, so quote more lines around it:\n%s", places[0].path, places[1].path, lines)
	}
	m.place = places[0]
	return m, nil
}

func sameWords(start place, words []word) (count int) {
	for i, w := range words {
		if start.word(i).text == w.text {
			count++
		}
	}
	return count
}

// A planting is a bug's hunks, as they were found.
type planting []match

// locate finds a bug's hunks. A change that cannot be found is an error, or
// the bug would quietly stop being planted.
func (p *product) locate(b *bug) (found planting, err error) {
	for _, h := range b.hunks {
		if m, err := p.find(h); err == nil {
			found = append(found, m)
		} else if h.changes() {
			return nil, err
		}
	}
	if !slices.ContainsFunc(found, match.changes) {
		return nil, errors.New("it changes nothing")
	}
	return found, nil
}

// origin says which word of the product a word that m adds stands for. It is
// one that some hunk quotes, spelled the same, and of those the best fit.
func (found planting) origin(m match, added []word, i int) (origin place, ok bool) {
	var best fit
	for _, source := range found {
		from, to := source.from, source.to
		if source.whole {
			from, to = 0, len(source.quote)
		}
		for j := from; j < to; j++ {
			if f := source.fitOf(j, m, added, i); f.betterThan(best) {
				best, origin = f, source.plus(j)
			}
		}
	}
	return origin, best != fit{}
}

// A fit says how likely a quoted word is to mean the same as an added one. The
// zero fit is none.
type fit struct {
	// role is 2 if both are used alike: after a dot, before a colon, or neither.
	// It is 1 if the quoted word may be the declaration of the added one.
	role int
	// chain counts the names that lead up to both: the "base" of an added
	// "v.base" is that of a quoted "v.base", rather than of "f.base".
	chain int
	// distance is from the removed lines to the quoted word, for a name that
	// follows no dot. It may be a local variable, and other scopes have their own.
	distance int
	// neighbours counts the equal words on either side of both.
	neighbours int
}

func (f fit) betterThan(other fit) bool {
	return cmp.Or(f.role-other.role, f.chain-other.chain, other.distance-f.distance, f.neighbours-other.neighbours) > 0
}

// fitOf compares word j of the source's quote with word i of what m adds.
func (source match) fitOf(j int, m match, added []word, i int) (f fit) {
	ours := func(offset int) string { return wordAt(added, i+offset).text }
	theirs := func(offset int) string { return wordAt(source.quote, j+offset).text }
	if ours(0) != theirs(0) || ours(-1) != "." && theirs(-1) == "." {
		return fit{}
	}
	f.role = 1
	if selected := ours(-1) == "."; selected == (theirs(-1) == ".") && (selected || (ours(1) == ":") == (theirs(1) == ":")) {
		f.role = 2
	}
	for k := 0; ours(k) == theirs(k) && (ours(k-1) == ".") == (theirs(k-1) == "."); k -= 2 {
		if f.chain++; ours(k-1) != "." {
			break
		}
	}
	if ours(-1) != "." {
		if f.distance = math.MaxInt32; source.file == m.file {
			f.distance = max(0, m.at+m.from-(source.at+j), source.at+j-(m.at+m.to-1))
		}
	}
	for _, step := range []int{-1, 1} {
		for k := step; ours(k) != "" && ours(k) == theirs(k); k += step {
			f.neighbours++
		}
	}
	return f
}

// addition returns the lines that m adds, with the names that the product has today.
func (found planting) addition(m match) string {
	text := strings.Join(m.added, "\n")
	added := scan(text)
	for i, w := range slices.Backward(added) {
		if origin, ok := found.origin(m, added, i); ok {
			text = text[:w.start] + origin.word(0).text + text[w.end:]
		}
	}
	return text
}

// A splice replaces the bytes from start to end of a file.
type splice struct {
	start, end int
	text       string
}

// splices returns the bug's changes to each file, in order.
func (found planting) splices() map[*file][]splice {
	splices := map[*file][]splice{}
	for _, m := range found {
		if m.changes() {
			splices[m.file] = append(splices[m.file], splice{m.word(m.from).start, m.word(m.to - 1).end, found.addition(m)})
			slices.SortFunc(splices[m.file], func(a, b splice) int { return a.start - b.start })
		}
	}
	return splices
}

// sources returns each file that the bug changes, with the bug in it.
func (found planting) sources() map[*file]string {
	sources := map[*file]string{}
	for f, splices := range found.splices() {
		sources[f] = spliced(f.source, splices)
	}
	return sources
}

// spliced makes changes that do not overlap. Those at one place keep their order.
func spliced(source string, splices []splice) string {
	for _, s := range slices.Backward(slices.SortedStableFunc(slices.Values(splices), func(a, b splice) int { return a.start - b.start })) {
		source = source[:s.start] + s.text + source[s.end:]
	}
	return source
}

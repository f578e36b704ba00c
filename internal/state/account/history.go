package account

import "slices"

// A customer's statements and refusals are records of their own, so that a granted request does not touch them.

// statement is a period that has ended. Its tier and totals are those of that moment.
type statement struct {
	number, start, end int64
	tier               tierName
	totals             totals
}

// statements are the latest, oldest first.
type statements []statement

func (all *statements) code(c *codec) {
	lasting(c)
	codeLength(c, (*[]statement)(all), keptStatements)
	for i := range *all {
		s := &(*all)[i]
		c.word(&s.number)
		c.word(&s.start)
		c.word(&s.end)
		c.name(&s.tier)
		c.words(s.totals[:])
	}
}

func (all *statements) add(s *statement) { *all = appendKeeping(*all, *s, keptStatements) }

// spell is refusals for one reason at one level, each within spellGap of the one before.
type spell struct {
	reason             option
	level              uint8 // from one
	first, last, count int64
}

const spellGap = minute

// refusals are the latest spells. The one with the newest refusal is last.
type refusals []spell

func (all *refusals) code(c *codec) {
	lasting(c)
	codeLength(c, (*[]spell)(all), keptSpells)
	for i := range *all {
		s := &(*all)[i]
		c.small((*uint8)(&s.reason), uint8(reasonMoney))
		c.small(&s.level, MaxLevels)
		c.word(&s.first)
		c.word(&s.last)
		c.word(&s.count)
	}
}

func (all *refusals) add(r refusal, now int64) {
	s := spell{reason: r.reason, level: r.level, first: now}
	like := slices.IndexFunc(*all, func(old spell) bool {
		return old.reason == r.reason && old.level == r.level && now-old.last <= spellGap
	})
	if like >= 0 {
		s = (*all)[like]
		*all = slices.Delete(*all, like, like+1)
	}
	s.last, s.count = now, s.count+1
	*all = appendKeeping(*all, s, keptSpells)
}

// appendKeeping drops the first item of a list that is full.
func appendKeeping[T any](list []T, item T, most int) []T {
	if len(list) == most {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, item)
}

func codeLength[T any](c *codec, list *[]T, most uint8) {
	length := uint8(len(*list))
	if c.small(&length, most); !c.writing {
		*list = slices.Grow((*list)[:0], int(length))[:length]
	}
}

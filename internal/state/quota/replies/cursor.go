package replies

import "github.com/tallyhouse/tallyhouse/internal/state/quota/price"

// PageCursor goes through the pages that a session had at one moment. Others come and go
// between its calls, so it goes by their indexes and not by their places.
type PageCursor struct {
	Session         *Session
	index, endIndex uint64
	late            []Page // these never move, and their logs are not used again
}

func (s *Session) PageCursor() PageCursor {
	c := PageCursor{Session: s}
	if last := len(s.Pages) - 1; last >= 0 {
		c.endIndex = s.Pages[last].Index + 1
	}
	if s.late != nil {
		c.late = s.late.pages
	}
	return c
}

// Next returns nil after the last page.
func (c *PageCursor) Next() (p *Page) {
	if len(c.late) > 0 {
		p, c.late = &c.late[0], c.late[1:]
	} else if c.index < c.endIndex {
		if i, _ := c.Session.search(c.index * price.PageNumbers); i < len(c.Session.Pages) {
			p = &c.Session.Pages[i]
			c.index = p.Index + 1
		}
	}
	return p
}

package collection

// Cache keeps the pages that were used last, with what has been worked out about them.
type Cache struct {
	// Bytes is the most data in each of its two generations.
	Bytes int

	recent, older map[Digest]*Page
	recentBytes   int
}

// Get returns nil if it lacks the page.
func (c *Cache) Get(digest Digest) *Page {
	p := c.recent[digest]
	if p == nil {
		if p = c.older[digest]; p != nil {
			c.Add(p)
		}
	}
	return p
}

// Add keeps a page.
func (c *Cache) Add(p *Page) {
	size := max(cap(p.Data), PageBytes)
	if c.recent == nil || c.recentBytes+size > c.Bytes {
		c.older, c.recent, c.recentBytes = c.recent, map[Digest]*Page{}, 0
	}
	c.recent[p.sum()], c.recentBytes = p, c.recentBytes+size
}

// Stored returns a page whose digest is known.
func Stored(digest Digest, data []byte) *Page { return &Page{Data: data, digest: digest} }

package script

import (
	"fmt"
	"testing"
)

func TestOneUserCannotPushOutAnothersScripts(t *testing.T) {
	var c Cache
	own := c.Add("light", []byte("return 1"))
	borrowed := c.Add("heavy", []byte("return 2"))
	c.Get("light", borrowed)
	c.Get("heavy", own)
	for i := range 100 {
		c.Add("heavy", fmt.Appendf(nil, "return %60000d", i))
	}
	for _, h := range []Hash{own, borrowed} {
		if _, ok := c.Get("light", h); !ok {
			t.Errorf("script %v is gone", h)
		}
	}
	if c.bytes > cacheBytes {
		t.Errorf("the cache holds %d bytes", c.bytes)
	}
}

// An edge may name any number of users.
func TestACrowdOfUsersStaysInsideTheCache(t *testing.T) {
	var c Cache
	for i := range 5000 {
		c.Add(fmt.Sprint(i), []byte("return 1"))
	}
	if len(c.shelves)*shelfBytes > cacheBytes {
		t.Errorf("the cache has %d shelves", len(c.shelves))
	}
}

package events

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Place is a number in the feed of one group. A cluster that is restored from a backup has another feed.
type Place struct {
	Feed   uint32
	Number uint64
}

// FeedOf names the feed of the cluster with that name.
func FeedOf(cluster uint64) uint32 { return uint32(cluster>>32) ^ uint32(cluster) }

func (p Place) String() string { return fmt.Sprintf("%08x.%d", p.Feed, p.Number) }

// mostPlaces allows for twice as many groups as a store can have.
const mostPlaces = 512

// Cursor says how far a consumer has read in each group. It starts at the oldest event of any that it does not name.
type Cursor struct {
	Places []Place
	// FromNow starts after the newest instead. It has no Places.
	FromNow bool
}

var errCursor = errors.New("the cursor must be 0, now, or one that an earlier page of events gave")

// ParseCursor is the reverse of String.
func ParseCursor(text string) (c Cursor, err error) {
	if c.FromNow = strings.EqualFold(text, "now"); c.FromNow || text == "0" {
		return c, nil
	}
	for part := range strings.SplitSeq(text, "-") {
		feedText, numberText, _ := strings.Cut(part, ".")
		feed, badFeed := strconv.ParseUint(feedText, 16, 32)
		number, badNumber := strconv.ParseUint(numberText, 10, 63)
		if badFeed != nil || badNumber != nil || number == Oldest || len(c.Places) == mostPlaces || c.names(uint32(feed)) {
			return Cursor{}, errCursor
		}
		c.Places = append(c.Places, Place{uint32(feed), number})
	}
	return c, nil
}

func (c Cursor) String() string {
	switch {
	case c.FromNow:
		return "now"
	case len(c.Places) == 0:
		return "0"
	}
	parts := make([]string, len(c.Places))
	for i, p := range c.Places {
		parts[i] = p.String()
	}
	slices.Sort(parts)
	return strings.Join(parts, "-")
}

// Starts reports whether it comes from no earlier page. Such a read needs a fence, so that it has the events of all that was acknowledged.
func (c Cursor) Starts() bool { return len(c.Places) == 0 }

// In returns where to read a feed from.
func (c Cursor) In(feed uint32) Place {
	if at := slices.IndexFunc(c.Places, func(p Place) bool { return p.Feed == feed }); at >= 0 {
		return c.Places[at]
	} else if c.FromNow {
		return Place{feed, Newest}
	}
	return Place{feed, Oldest}
}

func (c Cursor) names(feed uint32) bool {
	return slices.ContainsFunc(c.Places, func(p Place) bool { return p.Feed == feed })
}

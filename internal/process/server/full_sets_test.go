package server_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestMembersOfASortedSetMoveInAShareThatHasUsedItsMargin(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const members = 400
	c := startTenancy(t, "acme")
	client := c.connectAs("acme", c.Edges[0], 0)
	member := func(i int) string { return fmt.Sprintf("%0100d", i) }
	for i := range members {
		must(t, insist(t, client, "ZADD", "acme:ranks", i, member(i)))
	}
	var err error
	for err == nil {
		err = insist(t, client, "RPUSH", "acme:ballast", strings.Repeat("x", 500))
	}
	if !redis.HasErrorPrefix(err, "OOM") {
		t.Fatal(err)
	}
	for move := range 200 {
		must(t, insist(t, client, "ZADD", "acme:ranks", move*631%members, member(move*397%members)))
	}
	if count := client.ZCard(t.Context(), "acme:ranks"); count.Val() != members {
		t.Error(count)
	}
}

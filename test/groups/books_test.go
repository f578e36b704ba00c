package groups

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/client"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/serving/books"
)

func TestAnExportThatSpansASplitListsNoRowTwice(t *testing.T) {
	t.Parallel()
	const customers = 3 * books.PageKeys
	c := localtest.Start(t, oneCluster(1))
	edge, direct, behindEdge := connect(t, c.Edges[0]), dial(t, c.List(local.RESP)), dial(t, c.Edges[0].Addr)
	edge.expect("TH.PLAN SET pro ALLOWANCE 9", "OK")
	pipe := edge.Pipeline()
	for i := range customers {
		pipe.Do(t.Context(), "TH.SPEND", fmt.Sprint("c", i), 1, "PLAN", "pro")
	}
	_, err := pipe.Exec(t.Context())
	must(t, err)

	parent := c.Replicas
	for _, exporter := range []*client.Client{direct, behindEdge} {
		page, err := edge.Do(t.Context(), "TH.BOOKS", "", 0).Slice()
		must(t, err)
		rows, err := export(t, exporter, func() {
			child := follow(t, c, parent)
			tool(t, true, "now belong to", splitOf(parent)...)
			parent = child
		})
		if !books.WasSplit(err) {
			t.Errorf("across a split it got %d rows, and %v", rows, err)
		}
		if err := edge.Do(t.Context(), "TH.BOOKS", "", page[0]).Err(); !strings.HasPrefix(fmt.Sprint(err), "ERR a group has been split") {
			t.Errorf("a cursor from before the split got %v", err)
		}
		if rows, err := export(t, exporter, func() {}); rows != customers || err != nil {
			t.Errorf("after a split it got %d rows, and %v", rows, err)
		}
	}
}

func export(t *testing.T, c *client.Client, afterFirstRow func()) (rows int, err error) {
	for _, err := range c.Books(t.Context(), "", time.Time{}) {
		if err != nil {
			return rows, err
		}
		if rows++; rows == 1 {
			afterFirstRow()
		}
	}
	return rows, nil
}

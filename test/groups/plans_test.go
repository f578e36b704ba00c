package groups

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

func TestEveryGroupHasThePlansAndABackupHasTheBooks(t *testing.T) {
	c := localtest.Start(t, threeGroups(1))
	edge, folder := connect(t, c.Edges[0]), filepath.Join(t.TempDir(), "backup")
	const century = " EVERY 3150000000000"
	edge.expect("TH.PLAN SET pro ALLOWANCE 10"+century, "OK")
	for i, tag := range tags {
		edge.expect(fmt.Sprint("TH.SPEND ", tag, " ", 1+i, " PLAN pro THEN ", tag, "paid"), fmt.Sprint("[1 ", 9-i, " ", 1+i))
	}
	edge.expect("TH.SPEND {a} 1 PLAN pro THEN {b}", "CROSSSLOT")
	top := fmt.Sprintf("[[%s 0 3150000000000 0 3 3 0 0] [%s 0 3150000000000 0 2 2 0 0]]", tags[2], tags[1])
	edge.expect("TH.TOP { 2", top)

	connect(t, c.Replicas[1]).expect("TH.PLAN SET pro ALLOWANCE 99"+century, "OK")
	if got := edge.ask("TH.PLAN GET pro"); !strings.Contains(got, "the groups have different versions") && !strings.Contains(got, "allowance:99") {
		t.Errorf("the difference is neither reported nor repaired: %s", got)
	}
	edge.expect("TH.PLAN SET pro ALLOWANCE 20"+century, "OK")

	tool(t, true, "slots 10922-16383", "backup", folder, "--http", c.Edges[0].HTTP)
	tool(t, true, tags[2]+",books,3,,2069-10-26T08:00:00.000Z\n", "export", folder)
	config := threeGroups(1)
	config.Backup = folder
	restored := connect(t, localtest.Start(t, config).Edges[0])
	restored.expect("TH.TOP { 2", top, "TH.SPEND "+tags[1]+" 0 PLAN pro", "[1 18 0", "TH.PURGE BOOKS { 0", "[0 3]", "TH.PLAN DEL pro", "1")
	for _, tag := range tags {
		restored.expect("TH.SPEND "+tag+" 0 PLAN pro", "ERR no plan is named 'pro';")
	}
}

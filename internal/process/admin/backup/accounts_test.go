package backup_test

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestAccountsAreExportedAndRestored(t *testing.T) {
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p := localtest.Context(t), c.Replicas[0]
	must(t, c.Start(ctx))
	do := func(line string) any {
		t.Helper()
		var args []any
		for word := range strings.FieldsSeq(line) {
			args = append(args, word)
		}
		reply, err := connect(t, p).Do(ctx, args...).Result()
		must(t, err)
		return reply
	}
	do("TH.TIER SET pro overdraft 7")
	do("TH.ACCOUNT SET acme tier pro every 31622400000 lease 86400000 keep 604800000")
	do("TH.GRANT acme payment 1000")
	do("TH.BEGIN acme/lab ended cost 50")
	do("TH.END acme/lab ended cost 30")
	do("TH.BEGIN acme/lab open cost 20")
	before := do("TH.ACCOUNT GET acme")
	path, summary := save(t, p)
	if summary.Customers != 1 || summary.Keys != 0 {
		t.Errorf("the backup has %v", summary)
	}
	for flag, rows := range map[string][]string{
		"--json=false": {`pro,tier,"overdraft,7"`, `acme,customer,"balance,970,`, `acme/lab,level,"cost,30,`, `acme/lab,call,"cost,20,requests,1,tokens,0,units,0",open,`},
		"--json":       {`{"key":"acme","kind":"customer",`, `"items":["balance","970",`},
	} {
		exported := string(tallyhouse(t, "export", path, flag))
		for _, row := range rows {
			if !strings.Contains(exported, row) || strings.Contains(exported, "ended") {
				t.Errorf("wanted %s, and no receipt, in\n%s", row, exported)
			}
		}
	}

	for _, flags := range [][]string{nil, {"--rewind=1h"}} {
		must(t, p.Wipe())
		tallyhouse(t, append([]string{"restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir}, flags...)...)
		must(t, c.Start(ctx))
		do("TH.GRANT acme payment 1000")
		do("TH.END acme/lab ended cost 30")
		if after := do("TH.ACCOUNT GET acme"); !reflect.DeepEqual(after, before) {
			t.Errorf("restored with %v, the account is\n%v\nand was\n%v", flags, after, before)
		}
		do("TH.END acme/lab open IFOPEN cost 5")
		if after := fmt.Sprint(do("TH.ACCOUNT GET acme")); !strings.Contains(after, "balance:965") {
			t.Errorf("restored with %v, the end of the open call leaves %s", flags, after)
		}
	}
}

// The records' ends leave the outage out, so the tools must read from the backup how long it was.
func TestACallAfterAnOutageIsExportedWithItsTrueEnd(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := localtest.New(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
	ctx, p := localtest.Context(t), c.Replicas[0]
	must(t, c.Start(ctx))
	must(t, connect(t, p).Do(ctx, "TH.ACCOUNT", "SET", "acme", "lease", "86400000").Err())
	save(t, p) // which sets the agreed clock
	p.Kill()
	time.Sleep(3 * time.Second)
	must(t, c.Start(ctx))
	save(t, p) // which moves it
	must(t, connect(t, p).Do(ctx, "TH.BEGIN", "acme", "open").Err())
	path, _ := save(t, p)
	if exported := tallyhouse(t, "export", path); !regexp.MustCompile(`,open,\S*T00:00:00.000Z`).Match(exported) {
		t.Errorf("a lease of a day does not end at midnight:\n%s", exported)
	}

	// A restore writes those ends, and so another state than the file has.
	must(t, p.Wipe())
	printed := tallyhouse(t, "restore", "--whole-store", path, "--id=0", "--peers", p.Peer, "--data", p.Dir)
	must(t, c.Start(ctx))
	if s, err := p.Client.Replica(ctx, p.HTTP); err != nil || !strings.Contains(string(printed), "digest "+s.CheckpointDigest+":") {
		t.Errorf("the replica has digest %s (%v), and restore printed %s", s.CheckpointDigest, err, printed)
	}
}

package auth

import (
	"bytes"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/state/account"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
)

func TestAUserOfOneLevelHasNoOther(t *testing.T) {
	lab := &User{name: "lab"}
	lab.rights.Store(&rights{role: Spend, prefixes: []string{"acme/lab/"}, owns: []string{"acme/lab/keys/"}})
	for line, allowed := range map[string]bool{
		"TH.CHARGE acme/lab": true, "TH.END acme/lab/k id": true, "TH.ACCOUNT SET acme/lab/keys/k calls 1": true, "TH.TIER GET pro": true,
		"TH.CHARGE acme/lab2": false, "TH.ACCOUNT GET acme": false, "TH.ACCOUNT SET acme/lab": false, "TH.GRANT acme id 1": false, "TH.TIER SET pro": false,
	} {
		var c account.Command
		if err := account.Parse(&c, bytes.Fields([]byte(line))); err != nil {
			t.Fatal(err)
		}
		if err := lab.Allow(c.Append(nil)); (err == nil) != allowed {
			t.Errorf("%s: %v", line, err)
		}
	}
	charge := (&account.Command{Op: account.OpCharge, Path: []byte("acme/lab/k")}).Append(nil)
	if n := testing.AllocsPerRun(10, func() { lab.Allow(charge) }); n > 0 {
		t.Errorf("a check allocates %v times", n)
	}
}

func TestTheAdminOfOneLevelMayPurgeThatAndNoOther(t *testing.T) {
	lab := &User{name: "lab"}
	lab.rights.Store(&rights{role: Admin, prefixes: []string{"acme/lab/"}})
	for name, allowed := range map[string]bool{
		"acme/lab/": true, "acme/lab/k/": true, "acme/lab//cid": true, "acme/lab/k//ci//d/": true,
		"acme/": false, "acme/lab2/": false, "acme//plab/": false, "acme//clab/": false,
	} {
		removal := command.Listing{Of: command.AccountIDs}.Removal(command.AppendBulk(command.AppendArray(nil, 1), []byte(name)))
		if err := lab.Allow(removal); (err == nil) != allowed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

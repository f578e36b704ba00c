package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// Version 0.3 could not find the counters of two joint holds in these folders and backups: see testdata/make-lost-holds.sh.
// Each counter has 49, and 50 more on hold.
var raisedKey, longestKey = fmt.Sprintf("raised:%0249d", 0), fmt.Sprintf("longest:%0504d", 0)

func TestFoldersInWhichAHoldWasLostOpenWithTheirBalances(t *testing.T) {
	this := thisRelease(t)
	for _, name := range []string{"only", "beside"} {
		for _, f := range []format.Number{format.Supported.Served, this.newest} {
			t.Run(fmt.Sprint(name, " in format ", f), func(t *testing.T) {
				t.Parallel()
				c := onFolders(t, this, "testdata/lost-holds."+name+".tar.gz", 3)
				c.startAndRecover(format.Nine)
				mustRun(t, c.activation(f)...)
				c.awaitFormat(f)
				must(t, c.Start(localtest.Context(t)))
				c.requireBalances("[49 49]")
				c.requireOneState()
				c.requireLostHolds()
			})
		}
	}
}

func TestBackupsInWhichAHoldWasLostRestoreWithTheirBalances(t *testing.T) {
	this := thisRelease(t)
	for _, name := range []string{"only", "beside"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder := t.TempDir()
			mustRun(t, "tar", "-xzf", "testdata/lost-holds."+name+".tar.gz", "--no-same-owner", "-C", folder, "backup")
			file := filepath.Join(folder, "backup")
			mustRun(t, this.binary, "backup", file, "--verify")
			startCluster(t, this, local.Config{Replicas: 3, Backup: file}).requireLostHolds()
		})
	}
}

// requireLostHolds restarts one replica, and then closes both holds at no cost.
func (c cluster) requireLostHolds() {
	c.t.Helper()
	last := c.Replicas[len(c.Replicas)-1]
	last.Kill()
	must(c.t, last.Start())
	must(c.t, last.WaitReady(localtest.Context(c.t)))
	c.requireBalances("[49 49]")
	for _, step := range []struct{ command, want string }{
		{"TH.DEBIT " + raisedKey + " 89", "[0 49]"},
		{"TH.CLOSE raised SPEND " + raisedKey + " 0", "[1 "},
		{"TH.CLOSE longest SPEND month 0 PLAN credit THEN " + longestKey, "[1 "},
	} {
		if got, err := send(connect(c.t, last), strings.Fields(step.command)); !strings.HasPrefix(fmt.Sprint(got), step.want) {
			c.t.Errorf("%.30s gave %v (%v)", step.command, got, err)
		}
	}
	c.requireBalances("[99 99]")
	c.requireOneState()
}

func (c cluster) requireBalances(want string) {
	c.t.Helper()
	for _, p := range c.Replicas {
		if got, err := send(connect(c.t, p), []string{"MGET", raisedKey, longestKey}); fmt.Sprint(got) != want {
			c.t.Errorf("%s has the balances %v (%v), want %s", p.Name, got, err, want)
		}
	}
}

package upgrade

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
)

// The files in testdata were written by earlier builds, as testdata/make.sh says. Each .csv is that build's own export.

func TestBackupsOfEarlierBuildsRestoreWhole(t *testing.T) {
	this := thisRelease(t)
	for _, f := range []format.Number{1, 3, 5, 7, 8, 9, 10} {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, this, local.Config{Replicas: 3, Backup: unpackBackup(t, f)})
			c.awaitFormat(this.newest)
			// What was carried over must also last through a backup of today's format.
			again := c.requireExport(f)
			c.requireReplies(f)
			c.requireOneState()
			c.Kill()
			startCluster(t, this, local.Config{Replicas: 1, Backup: again}).requireReplies(f)
		})
	}
}

// A file's export goes by the file's own time, so it also shows the records of accounts that have ended since.
func TestTheBackupOfThePreviousReleaseExportsAsItDid(t *testing.T) {
	f := localtest.Previous().Newest
	want, err := os.ReadFile(fmt.Sprintf("testdata/format%d.csv", f))
	must(t, err)
	got := mustRun(t, thisRelease(t).binary, "export", unpackBackup(t, f))
	if !slices.Equal(slices.Sorted(strings.Lines(got)), slices.Sorted(strings.Lines(string(want)))) {
		t.Errorf("the export is\n%s\nand should be\n%s", got, want)
	}
}

// Each log has a hold under a plan, a SET of 100, a hold of 5, and the close at which version 0.2 panics.
func TestAClusterThatAnEarlierReleaseLeftStoppedStarts(t *testing.T) {
	this := thisRelease(t)
	c := onFolders(t, this, "testdata/format8.stopped.tar.gz", 3)
	c.startAndRecover(format.Eight)
	c.requireOneState()
	file := filepath.Join(t.TempDir(), "backup")
	mustRun(t, c.tool("backup", file)...)
	mustRun(t, c.activation(this.newest)...)
	c.awaitStatus("healthy")

	folders, salvaged := t.TempDir(), filepath.Join(t.TempDir(), "salvaged")
	mustRun(t, "tar", "-xzf", "testdata/format8.stopped.tar.gz", "--no-same-owner", "-C", folders)
	mustRun(t, this.binary, "backup", salvaged, "--salvage", filepath.Join(folders, "replica-0"))
	restored := func(from string) cluster { return startCluster(t, this, local.Config{Replicas: 1, Backup: from}) }
	fromSalvage := restored(salvaged)
	// That folder does not know the close to be final. It got no answer, so its caller sends it again.
	_, err := send(connect(t, fromSalvage.Replicas[0]), strings.Fields("TH.CLOSE first SPEND acme 10 PLAN basic"))
	must(t, err)

	for _, c := range []cluster{c, restored(file), fromSalvage} {
		closed, err := send(connect(t, c.Replicas[0]), strings.Fields("TH.CLOSE second SPEND acme 5 PLAN basic"))
		if !strings.HasPrefix(fmt.Sprint(closed), "[1 ") {
			t.Errorf("the close gave %v (%v)", closed, err)
		}
		for _, p := range c.Replicas {
			if got, err := send(connect(t, p), []string{"MGET", "acme", "other"}); fmt.Sprint(got) != "[100 500]" {
				t.Errorf("%s has the balances %v (%v)", p.Name, got, err)
			}
		}
		c.requireOneState()
	}
}

// onFolders returns a cluster that has yet to be started, on machines that have rebooted.
func onFolders(t *testing.T, r release, archive string, replicas int) cluster {
	c := newCluster(t, r, local.Config{Replicas: replicas})
	for _, p := range c.Replicas {
		must(t, p.Reboot())
		must(t, p.Wipe())
	}
	mustRun(t, "tar", "-xzf", archive, "--no-same-owner", "-C", filepath.Dir(c.Replicas[0].Dir))
	return c
}

func unpackBackup(t *testing.T, f format.Number) (path string) {
	packed, err := os.Open(fmt.Sprintf("testdata/format%d.backup.gz", f))
	must(t, err)
	defer packed.Close()
	r, err := gzip.NewReader(packed)
	must(t, err)
	data, err := io.ReadAll(r)
	must(t, err)
	path = filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(path, data, 0o600))
	return path
}

// requireExport takes a backup, whose keys, holds, values and times must be those that the earlier build exported.
func (c cluster) requireExport(f format.Number) (backup string) {
	c.t.Helper()
	want, err := os.ReadFile(fmt.Sprintf("testdata/format%d.csv", f))
	must(c.t, err)
	backup = filepath.Join(c.t.TempDir(), "backup")
	mustRun(c.t, c.tool("backup", backup)...)
	got := mustRun(c.t, localtest.PlainBinary(c.t), "export", backup)
	if !slices.Equal(settledRows(got), settledRows(string(want))) {
		c.t.Errorf("the export is\n%s\nand should be\n%s", got, want)
	}
	if slices.Contains(killedFormats, f) && missingAdds(c.t, f, got) > 0 {
		c.t.Errorf("acknowledged adds are missing from\n%s", got)
	}
	return backup
}

// unsettledRow matches the keys of the load, whose unanswered adds a recovery may keep or drop,
// and the calls and unset levels of accounts, which have ended since they were stored.
var unsettledRow = regexp.MustCompile(`^load:\w+:\d,|^\w+:acme/lab/key,`)

func settledRows(export string) []string {
	return slices.DeleteFunc(slices.Sorted(strings.Lines(export)), unsettledRow.MatchString)
}

// requireReplies runs the checks of testdata/commands.txt. They change the data, so they can run only once.
func (c cluster) requireReplies(f format.Number) {
	c.t.Helper()
	text, err := os.ReadFile("testdata/commands.txt")
	must(c.t, err)
	checks := regexp.MustCompile(`(?m)^check (\d+) (DB3 )?(.*) => (.*)$`).FindAllStringSubmatch(string(text), -1)
	if len(checks) != strings.Count(string(text), "\ncheck ") || len(checks) == 0 {
		c.t.Fatal("commands.txt has a malformed check, or none")
	}
	first := connect(c.t, c.Replicas[len(c.Replicas)-1])
	third := redis.NewClient(&redis.Options{Addr: first.Options().Addr, Username: user, Password: secret, DB: 3, ReadTimeout: localtest.Timeout})
	defer third.Close()
	clients := map[string]*redis.Client{"": first, "DB3 ": third}
	for _, layer := range []string{"merged:", "delta:", "tail:"} {
		for _, check := range checks {
			if since, _ := strconv.Atoi(check[1]); since > int(f) {
				continue
			}
			command, want := strings.ReplaceAll(check[3], "@", layer), check[4]
			got, err := send(clients[check[2]], strings.Fields(command))
			if err != nil {
				got = err
			}
			if !regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(want), "~", `\d+`) + "$").MatchString(fmt.Sprint(got)) {
				c.t.Errorf("%s gave %v, and not %s", command, got, want)
			}
		}
	}
}

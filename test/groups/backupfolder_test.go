package groups

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/lab/longtest"
)

func TestABackupsFilesHaveTheirGroupsNumbers(t *testing.T) {
	t.Parallel()
	c, folder := localtest.Start(t, threeGroups(1)), t.TempDir()
	tool(t, true, "", "backup", folder, "--http", c.Replicas[2].HTTP+"/"+c.Replicas[0].HTTP+"/"+c.Replicas[1].HTTP)
	for number := range 3 {
		restored := tool(t, true, "", "restore", folder, "--whole-store", "--group", fmt.Sprint(number), "--id=0", "--peers=127.0.0.1:1", "--data", t.TempDir(), "--marker-dir", t.TempDir())
		slots := regexp.MustCompile(`slots \S+`).FindAllString(restored, 1)[0]
		tool(t, true, slots, "backup", "--verify", filepath.Join(folder, fmt.Sprintf("group-%d.backup", number)))
	}
}

func TestABackupsFilesKeepTheirGroupsNumbersAfterASplit(t *testing.T) {
	t.Parallel()
	c, folder := localtest.Start(t, oneCluster(1)), t.TempDir()
	child := follow(t, c, c.Replicas)
	tool(t, true, "", splitOf(c.Replicas, "--slots", "0-99")...)
	tool(t, true, "", "backup", folder, "--http", c.Replicas[0].HTTP+"/"+child[0].HTTP)
	tool(t, true, "slots 100-16383", "backup", "--verify", filepath.Join(folder, "group-0.backup"))
	tool(t, true, "slots 0-99", "backup", "--verify", filepath.Join(folder, "group-1.backup"))
}

func TestABackupThatWouldLeaveAnOldFileChangesNothing(t *testing.T) {
	t.Parallel()
	smaller, folder := threeGroups(1), t.TempDir()
	smaller.Groups = 2
	tool(t, true, "", "backup", folder, "--http", localtest.Start(t, threeGroups(1)).List(local.HTTP))
	before := tool(t, true, "", "backup", folder, "--verify")
	tool(t, false, "Nothing has been changed", "backup", folder, "--http", localtest.Start(t, smaller).List(local.HTTP))
	tool(t, true, before, "backup", folder, "--verify")
}

func TestABackupThatEndsAtAnyRenameLeavesOneNight(t *testing.T) {
	longtest.Mark(t)
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skipf("strace does not work here: %v", err)
	}
	t.Parallel()
	c, folder := localtest.Start(t, threeGroups(1)), t.TempDir()
	edge, backup, night := connect(t, c.Edges[0]), []string{"backup", folder, "--http", c.List(local.HTTP)}, 0
	nextNight := func() {
		night++
		for _, tag := range tags {
			edge.expect(fmt.Sprint("SET ", tag, " ", night), "OK")
		}
	}
	groupsOf := func(night int) int {
		return strings.Count(tool(t, true, "", "export", folder), fmt.Sprintf(",counter,%d,", night))
	}
	for _, fault := range []string{"error=EIO", "error=EIO:signal=KILL"} {
		for _, name := range []string{"groups.incoming", "group-0.backup", "group-1.backup", "group-2.backup"} {
			nextNight()
			tool(t, true, "", backup...)
			if got := groupsOf(night); got != len(tags) {
				t.Fatalf("a backup after one that failed has renewed %d groups", got)
			}
			nextNight()
			strace := []string{"-f", "-o", os.DevNull, "-P", filepath.Join(folder, name), "-e", "trace=/^rename", "-e", "inject=/^rename:" + fault, localtest.Binary(t)}
			if exec.Command("strace", append(strace, backup...)...).Run() == nil {
				t.Errorf("with %s at %s it succeeded", fault, name)
			}
			if old, fresh := groupsOf(night-1), groupsOf(night); max(old, fresh) != len(tags) {
				t.Errorf("%s at %s left %d old groups and %d new ones", fault, name, old, fresh)
			}
		}
	}
}

// Version 0.2 writes its backup beside them.
func TestTheFilesThatAKilledBackupLeftIncomingHideNoLaterOnes(t *testing.T) {
	t.Parallel()
	c, killed, later := localtest.Start(t, threeGroups(1)), t.TempDir(), t.TempDir()
	for night, folder := range []string{killed, later} {
		connect(t, c.Edges[0]).await(fmt.Sprint("SET budget ", night), "OK")
		tool(t, true, "", "backup", folder, "--http", c.List(local.HTTP))
	}
	must(t, os.Rename(killed, filepath.Join(later, "groups.incoming")))
	tool(t, true, "budget,counter,1", "export", later)
}

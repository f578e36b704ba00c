package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/base/health"
)

// killedFormats are those of which testdata has the folders of five replicas that were killed under load.
// Each folder has a merged checkpoint, deltas and a log.
var killedFormats = []format.Number{format.First, format.Eight, format.Nine, format.Ten}

func TestFoldersOfEarlierReleasesOpenInPlace(t *testing.T) {
	this := thisRelease(t)
	for _, f := range killedFormats {
		for _, then := range []format.Number{format.Supported.Served, this.newest} {
			t.Run(fmt.Sprintf("format %d, served in %d", f, then), func(t *testing.T) {
				t.Parallel()
				c := onKilledFolders(t, this, f)
				c.startAndRecover(f)
				c.requireExport(f)
				mustRun(t, c.activation(then)...)
				c.awaitFormat(then)
				c.requireAllOf(f)
			})
		}
	}
}

// This is why the replicas must recover together, and in the old format. It also shows that the folders test that.
func TestNoKilledFolderHasEveryAcknowledgedCommandByItself(t *testing.T) {
	this := thisRelease(t)
	for _, f := range killedFormats {
		for _, p := range onKilledFolders(t, this, f).Replicas {
			file := filepath.Join(t.TempDir(), "salvaged")
			mustRun(t, this.binary, "backup", file, "--salvage", p.Dir)
			if missing := missingAdds(t, f, mustRun(t, this.binary, "export", file)); missing == 0 {
				t.Errorf("in format %d, %s knows that every add was chosen", f, p.Name)
			}
		}
	}
}

func onKilledFolders(t *testing.T, r release, f format.Number) cluster {
	return onFolders(t, r, fmt.Sprintf("testdata/format%d.folders.tar.gz", f), 5)
}

// startAndRecover waits until the replicas serve, or in an old format until they lack only the activation.
func (c cluster) startAndRecover(f format.Number) {
	c.t.Helper()
	c.startUntil(f, thisRelease(c.t))
}

// startUntil is startAndRecover for replicas of any release. Each serves its own format and the one before.
func (c cluster) startUntil(f format.Number, r release) {
	c.t.Helper()
	want := health.None
	if f < r.newest-1 {
		want = health.OldFormat
	}
	for _, p := range c.Replicas {
		if !p.Running() {
			must(c.t, p.Start())
		}
	}
	for _, p := range c.Replicas {
		eventually(c.t, func() error {
			s, err := p.Status(c.t.Context())
			if err == nil && (s.NotReady != want || s.Format != f) {
				err = fmt.Errorf("%s is in format %d, and gives the reason %q", p.Name, s.Format, s.NotReady)
			}
			return err
		})
	}
}

// requireAllOf requires all that was stored in some format, from the replicas' own folders.
func (c cluster) requireAllOf(f format.Number) {
	c.t.Helper()
	c.awaitStatus("5 of 5 replicas voting")
	c.requireExport(f)
	c.requireReplies(f)
	c.requireOneState()
	for _, p := range c.Replicas {
		if log, _ := os.ReadFile(p.LogPath); strings.Contains(string(log), "fetching a snapshot") {
			c.t.Errorf("%s has not used its own folder", p.Name)
		}
	}
}

// missingAdds counts the acknowledged adds of the load that an export lacks. One more to each key may have been under way.
func missingAdds(t *testing.T, f format.Number, export string) (missing int) {
	t.Helper()
	text, err := os.ReadFile(fmt.Sprintf("testdata/format%d.acknowledged.txt", f))
	must(t, err)
	for line := range strings.Lines(string(text)) {
		var key string
		var acknowledged, stored int
		_, err := fmt.Sscan(line, &key, &acknowledged)
		must(t, err)
		if row := regexp.MustCompile("(?m)^" + key + `,counter,(\d+)`).FindStringSubmatch(export); row != nil {
			stored, _ = strconv.Atoi(row[1])
		}
		if missing += max(acknowledged-stored, 0); stored > acknowledged+1 {
			t.Errorf("%s is %d after %d adds", key, stored, acknowledged)
		}
	}
	return missing
}

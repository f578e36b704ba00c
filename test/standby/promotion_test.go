package standby

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhouse/tallyhouse/internal/base/timeouts"
)

// followerOf returns once the follower has a record of the cluster.
func (s *site) followerOf(voter *host, name, certificate string) (f *host, record []byte) {
	f = s.hosts(name)[0]
	f.start(f.following(voter.peer), certificate)
	awaitReady(f)
	s.await("the follower has a record", func() bool {
		record, _ = os.ReadFile(s.path(name + "/standby"))
		return record != nil
	})
	return f, record
}

func TestAPromotionGoesByTheFollowersLogAndNotByItsRecord(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")[0]
	f, earlyRecord := s.followerOf(old, "x", "follower0")
	s.run("backup older.backup --http %s"+asOps, old.http)
	s.must(old.client.Set(t.Context(), "n", 70, 0).Err())
	f.awaitAllOf(old)
	reached := f.number("base")
	s.await("its log has that", func() bool { return f.number("base") > reached+1 })
	old.kill()
	f.kill()
	// A follower that catches up from a minority does not renew its record.
	s.must(os.WriteFile(s.path("x/standby"), earlyRecord, 0o600))
	s.refuses("has reached", "promote older.backup --whole-store %s", f.as([]*host{f}))

	s.run("backup last.backup --salvage x")
	s.run("promote last.backup --whole-store %s", f.as([]*host{f}))
	for _, unwritten := range []string{"label", "l*", "[ls]*[^y]"} { // as after an interruption
		files, _ := filepath.Glob(s.path("x/" + unwritten))
		for _, file := range files {
			s.must(os.Remove(file))
		}
		s.run("promote last.backup --whole-store %s", f.as([]*host{f}))
	}
}

func TestABackupFindsTheVotersThroughARetiredOne(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")[0]
	next, _ := s.followerOf(old, "x", "replica1")
	s.run("members set %s --http %s"+asOps, next.peer, old.http)
	s.await("it has retired", func() bool { return old.info("role") == "follower" })
	s.run("backup moved.backup --http %s"+asOps, old.http)
}

func (h *host) awaitFence() {
	h.await(h.name+" has the fence", func() bool {
		_, err := os.Stat(h.path(h.name + "/fences"))
		return err == nil
	})
}

func TestVotersThatWereRestoredOrRefilledFenceToo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")
	promoted, _ := s.followerOf(old[0], "x", "follower0")
	voters := append([]*host{promoted}, s.hosts("y", "z")...)
	old[0].kill()
	promoted.kill()
	s.run("backup last.backup --salvage x")
	s.run("promote last.backup --whole-store %s", promoted.as(voters))
	s.run("restore last.backup --whole-store %s", voters[1].as(voters))
	s.run("restore last.backup --whole-store %s", voters[2].as(voters))
	startVoters(voters)
	awaitReady(voters...)
	voters[1].awaitFence()
	voters[2].awaitFence()

	promoted.kill()
	s.must(os.RemoveAll(s.path(promoted.name)))
	promoted.start(promoted.as(voters), "replica0")
	promoted.awaitFence()
	voters[1].kill()
	voters[2].kill()
	startVoters(old)
	old[0].exitsWith("have been promoted")
}

func TestAPromotionGivesUpADamagedLogOnlyWhenToldTo(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")[0]
	f, earlyRecord := s.followerOf(old, "x", "follower0")
	for _, key := range []string{"before-the-damage", "which-settles-that", "at-the-damage", "beyond-the-damage"} {
		s.must(old.client.Set(t.Context(), key, 1, 0).Err())
		f.awaitInLog(key)
		f.awaitAllOf(old)
	}
	old.kill()
	f.kill()
	s.must(os.WriteFile(s.path("x/standby"), earlyRecord, 0o600))
	for file, data := range f.logFiles {
		s.must(os.WriteFile(file, bytes.ReplaceAll(data, []byte("at-the-damage"), []byte("AT-THE-DAMAGE")), 0o600))
	}
	// A follower that has met a fork has this file, which must not stop the new cluster.
	s.must(os.WriteFile(s.path("x/forked"), nil, 0o600))
	s.run("backup last.backup --salvage x --partial")
	s.refuses("--partial", "promote last.backup --whole-store %s", f.as([]*host{f}))

	// Nobody can make a file beside this one.
	file, err := os.Open(s.path("last.backup"))
	s.must(err)
	defer file.Close()
	promote := s.command("promote /dev/fd/0 --whole-store --partial " + f.as([]*host{f}))
	promote.Stdin = file
	if out, err := promote.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	startVoters([]*host{f})
	awaitReady(f)
	s.must(f.client.Get(t.Context(), "before-the-damage").Err())
}

func TestAFollowerWithOneDamagedRecordIsPromotedAndFences(t *testing.T) {
	t.Parallel()
	for damaged, other := range map[string]string{"label": "standby", "standby": "label"} {
		t.Run(damaged, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			old := s.found("a")
			f, _ := s.followerOf(old[0], "x", "follower0")
			s.await("its label has the voters", func() bool {
				label, _ := os.ReadFile(s.path("x/label"))
				return bytes.Contains(label, []byte(old[0].peer))
			})
			old[0].kill()
			f.kill()
			flip := func(name string) {
				data, err := os.ReadFile(s.path("x/" + name))
				s.must(err)
				data[len(data)/2] ^= 1
				s.must(os.WriteFile(s.path("x/"+name), data, 0o600))
			}
			flip(damaged)
			s.run("backup last.backup --salvage x")
			s.refuses("--partial", "promote last.backup --whole-store %s", f.as([]*host{f}))
			flip(other)
			s.refuses("whom to fence", "promote last.backup --whole-store --partial %s", f.as([]*host{f}))
			flip(other)
			if said := s.run("promote last.backup --whole-store --partial %s", f.as([]*host{f})); strings.Contains(said, "1970-") {
				t.Errorf("it says: %s", said)
			}
			startVoters([]*host{f})
			awaitReady(f)
			startVoters(old)
			old[0].exitsWith("have been promoted")
		})
	}
}

func (h *host) logFiles(yield func(path string, data []byte) bool) {
	paths, _ := filepath.Glob(h.path(h.name + "/log-*"))
	for _, path := range paths {
		if data, err := os.ReadFile(path); err == nil && !yield(path, data) {
			return
		}
	}
}

func (h *host) awaitInLog(text string) {
	h.await("its log has "+text, func() (found bool) {
		for _, data := range h.logFiles {
			found = found || bytes.Contains(data, []byte(text))
		}
		return found
	})
}

func TestAFenceOutlastsAChangeOfVoters(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")
	promoted, _ := s.followerOf(old[0], "x", "follower0")
	old[0].kill()
	promoted.kill()
	s.run("backup last.backup --salvage x")
	s.run("promote last.backup --whole-store %s", promoted.as([]*host{promoted}))
	startVoters([]*host{promoted})
	awaitReady(promoted)

	next, _ := s.followerOf(promoted, "y", "replica1")
	s.run("members set %s --http %s"+asOps, next.peer, promoted.http)
	promoted.kill()
	next.kill()
	next.start(next.following(promoted.peer), "replica1")
	startVoters(old)
	old[0].exitsWith("have been promoted")
}

func TestAFollowerThatWasCalledByAMistakenPromotionCanVoteAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	retired := s.found("a")[0]
	promoted, _ := s.followerOf(retired, "x", "follower0")
	promoted.kill()
	later, _ := s.followerOf(retired, "b", "replica1")
	s.run("members set %s --http %s"+asOps, later.peer, retired.http)
	s.run("backup last.backup --salvage x")
	s.run("promote last.backup --whole-store %s", promoted.as([]*host{promoted}))
	startVoters([]*host{promoted})
	later.exitsWith("have been promoted") // which the retired voter has told of, so that has been called too

	promoted.kill()
	s.must(os.Remove(s.path("b/deposed")))
	later.start(later.following(retired.peer), "replica1")
	awaitReady(later)
	s.await("the follower is level", func() bool { return strings.Contains(later.info("follower0"), "ready=1") })
	s.run("members set %s --http %s"+asOps, retired.peer, later.http)
	s.must(retired.client.Set(t.Context(), "n", 1, 0).Err())
}

func TestAFenceFindsVotersThatWereChosenAfterTheStandbyLeft(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	retired := s.found("a")[0]
	promoted, _ := s.followerOf(retired, "x", "follower0")
	promoted.kill()
	later, _ := s.followerOf(retired, "b", "replica1")
	s.run("members set %s --http %s"+asOps, later.peer, retired.http)

	s.run("backup last.backup --salvage x")
	s.run("promote last.backup --whole-store %s", promoted.as([]*host{promoted}))
	startVoters([]*host{promoted})
	later.exitsWith("have been promoted")
}

func TestAPartialPromotionSaysThatItEndsAtTheDamage(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")[0]
	f, _ := s.followerOf(old, "x", "follower0")
	for _, key := range []string{"before-the-damage", "at-the-damage", "beyond-the-damage"} {
		s.must(old.client.Set(t.Context(), key, 1, 0).Err())
		f.awaitInLog(key)
		f.awaitAllOf(old)
	}
	lostBy := time.Now()
	time.Sleep(3 * timeouts.RecordStandbyEvery) // for a record that is later than that
	old.kill()
	f.kill()
	for file, data := range f.logFiles {
		s.must(os.WriteFile(file, bytes.ReplaceAll(data, []byte("at-the-damage"), []byte("AT-THE-DAMAGE")), 0o600))
	}
	s.run("backup last.backup --salvage x --partial")
	said := s.run("promote last.backup --whole-store --partial %s", f.as([]*host{f}))
	_, rest, _ := strings.Cut(said, "had settled at ")
	claim, _, _ := strings.Cut(rest, "\n")
	completeAt, err := time.Parse(time.RFC3339, claim)
	if err != nil || completeAt.After(lostBy) {
		t.Errorf("writes from before %v are lost, and it says:\n%s", lostBy, said)
	}
}

package standby

import (
	"os"
	"path/filepath"
	"testing"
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
	s.refuses("has reached", "promote older.backup %s", f.as([]*host{f}))

	s.run("backup last.backup --salvage x")
	s.run("promote last.backup %s", f.as([]*host{f}))
	for _, unwritten := range []string{"label", "l*", "[ls]*[^y]"} { // as after an interruption
		files, _ := filepath.Glob(s.path("x/" + unwritten))
		for _, file := range files {
			s.must(os.Remove(file))
		}
		s.run("promote last.backup %s", f.as([]*host{f}))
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

func TestAFenceOutlastsTheReplacementOfEveryDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")
	promoted, _ := s.followerOf(old[0], "x", "follower0")
	voters := append([]*host{promoted}, s.hosts("y", "z")...)
	old[0].kill()
	promoted.kill()
	s.run("backup last.backup --salvage x")
	s.run("promote last.backup %s", promoted.as(voters))
	s.run("restore last.backup %s", voters[1].as(voters))
	s.run("restore last.backup %s", voters[2].as(voters))
	startVoters(voters)
	awaitReady(voters...)

	replaced := voters[1]
	replaced.kill()
	s.must(os.RemoveAll(s.path(replaced.name)))
	replaced.start(replaced.as(voters), "replica1")
	s.await("the new disk has the fence", func() bool {
		_, err := os.Stat(s.path(replaced.name + "/fences"))
		return err == nil
	})
	promoted.kill()
	startVoters(old)
	old[0].exitsWith("have been promoted")
}

func TestAFenceOutlastsAChangeOfVoters(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	old := s.found("a")
	promoted, _ := s.followerOf(old[0], "x", "follower0")
	old[0].kill()
	promoted.kill()
	s.run("backup last.backup --salvage x")
	s.run("promote last.backup %s", promoted.as([]*host{promoted}))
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

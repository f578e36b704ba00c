package backup_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/base/keyed"
	"github.com/tallyhouse/tallyhouse/internal/lab/local"
	"github.com/tallyhouse/tallyhouse/internal/lab/local/localtest"
	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/replication/bounds"
	"github.com/tallyhouse/tallyhouse/internal/replication/paxos"
	"github.com/tallyhouse/tallyhouse/internal/replication/replica/offline"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
)

// restoreAndLoad returns the machine that a replica would start with, and the secrets in its folder.
func restoreAndLoad(t *testing.T, file []byte, id int) (*quota.Machine, keyed.Secrets) {
	dir, m := t.TempDir(), quota.NewMachine(quota.Config{Chunks: bounds.Chunks})
	_, err := backup.Restore{Dir: dir, ID: id, Replicas: 3, WholeStore: true}.From(bytes.NewReader(file), unwatched)
	must(t, err)
	var cover paxos.Cover
	must(t, offline.Inspect(dir, func(store *checkpoint.Store) error {
		cover, err = paxos.ParseCover(store.View().Head.Cover)
		must(t, err)
		m.SetSecrets(cover.Identity.Secrets)
		return store.Load(m, inOrder)
	}))
	return m, cover.Identity.Secrets
}

// rewritten returns a backup in which each chunk's entries have been through change.
func rewritten(t *testing.T, file []byte, change func(entries [][]byte) [][]byte) []byte {
	var out bytes.Buffer
	var w *checkpoint.BackupWriter
	_, err := checkpoint.ReadBackup(bytes.NewReader(file[len(checkpoint.BackupMagic):]), func(cut checkpoint.Cut, chunks int) (err error) {
		w, err = checkpoint.BeginBackup(&out, cut, chunks)
		return err
	}, func(chunk []byte) error {
		var entries [][]byte
		must(t, entry.Read(chunk, func(e *entry.Entry) error { entries = append(entries, e.Append(nil)); return nil }))
		return w.Add(slices.Concat(change(entries)...))
	})
	must(t, err)
	must(t, w.End(w.Digest()))
	return out.Bytes()
}

func TestABackupOfFormat5GetsKeysThatOnlyItsHolderCanWorkOut(t *testing.T) {
	t.Parallel()
	_, secrets := restoreAndLoad(t, format5(t), 0)
	if secrets.Entries == (keyed.Key{}) || secrets.Commands != (keyed.Key{}) {
		t.Error("a restore must make the key for entries, and leave the other to be drawn at random")
	}

	var held [][]byte // the entries of each half move to its last chunk, in reverse
	chunk := 0
	reordered := rewritten(t, format5(t), func(entries [][]byte) [][]byte {
		if held, chunk = append(held, entries...), chunk+1; chunk%bounds.Chunks != 0 {
			return nil
		}
		entries, held = held, nil
		slices.Reverse(entries)
		return entries
	})
	if _, other := restoreAndLoad(t, reordered, 2); other != secrets {
		t.Error("another machine, with the same entries in another order, has other secrets")
	}

	guessed := rewritten(t, format5(t), func(entries [][]byte) [][]byte {
		return slices.DeleteFunc(entries, func(e []byte) bool { return bytes.Contains(e, []byte("some text")) })
	})
	if _, other := restoreAndLoad(t, guessed, 0); other.Entries == secrets.Entries {
		t.Error("somebody who lacks one entry can work the key out")
	}
}

// The machine stays at the backup's time, since a session lasts only for minutes.
func TestSessionsAndIDsOfFormat5RunNothingTwice(t *testing.T) {
	t.Parallel()
	m, secrets := restoreAndLoad(t, format5(t), 0)
	m.SetSecrets(secrets.Complete(keyed.Random()))
	id, err := hex.DecodeString("01a2e646f125697c5d64c9d9")
	must(t, err)
	var commands []command.Command
	for n := range int64(10) { // all but the last ran before the backup
		add := command.Op{Kind: command.KindAdd, Key: []byte("numbered"), N: n + 1}.Append(nil)
		commands = append(commands, command.AppendNumbered(nil, add, command.SessionID(id), uint64(n+1), 0))
	}
	for n := range int64(16) {
		incr := command.Op{Kind: command.KindIncrBy, Key: []byte("many"), N: n + 1}
		commands = append(commands, incr.Append(command.AppendOnce(nil, fmt.Append(nil, "id-", n+1), 1000)))
	}
	commands = append(commands, command.Op{Kind: command.KindIncrBy, Key: []byte("numbered")}.Append(nil))
	var replies []command.Reply
	m.Apply(commands, m.Clock(), func(_ int, r command.Reply) { replies = append(replies, slices.Clone(r)) })
	for i, r := range replies[10:26] {
		if n := int64(i + 1); !bytes.Equal(r, command.AppendInt(nil, n*(n+1)/2)) {
			t.Errorf("repeating id %d gave %v", n, r)
		}
	}
	if !bytes.Equal(replies[26], command.AppendInt(nil, 55)) {
		t.Errorf("adding 1 to 10 came to %v", replies[26])
	}
}

func inOrder(n int, work func(int) error) (err error) {
	for i := 0; i < n && err == nil; i++ {
		err = work(i)
	}
	return err
}

// A simulated replica's secrets follow from its seed, so only real ones can show this.
func TestEachClusterDrawsItsOwnSecrets(t *testing.T) {
	t.Parallel()
	seen := map[keyed.Key]bool{{}: true}
	for range 2 {
		c := localtest.Start(t, local.Config{Replicas: 1, ServeFlags: smallBounds})
		path, _ := save(t, c.Replicas[0])
		c.Kill()
		file, err := os.ReadFile(path)
		must(t, err)
		_, err = checkpoint.ReadBackup(bytes.NewReader(file[len(checkpoint.BackupMagic):]), func(cut checkpoint.Cut, _ int) error {
			cover, err := paxos.ParseCover(cut.Cover)
			for i, key := range []keyed.Key{cover.Identity.Secrets.Entries, cover.Identity.Secrets.Commands, cut.Digester.Key} {
				if seen[key] {
					t.Errorf("key %d is zero, or has been seen before", i)
				}
				seen[key] = true
			}
			return err
		}, func([]byte) error { return nil })
		must(t, err)
	}
}

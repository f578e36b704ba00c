package backup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/replication/storage/checkpoint"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/entry"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
)

// withoutHolds writes a backup anew, with checksums and a digest that are right for what is left.
func withoutHolds(t *testing.T, whole []byte) []byte {
	var out bytes.Buffer
	var writer *checkpoint.BackupWriter
	_, err := checkpoint.ReadBackup(bytes.NewReader(whole[len(checkpoint.BackupMagic):]), func(cut checkpoint.Cut, chunks int) (err error) {
		writer, err = checkpoint.BeginBackup(&out, cut, chunks)
		return err
	}, func(entries []byte) error {
		var left []byte
		return errors.Join(entry.Read(entries, func(e *entry.Entry) error {
			if e.Kind != record.KindHold {
				left = e.Append(left)
			}
			return nil
		}), writer.Add(left))
	})
	must(t, errors.Join(err, writer.End(writer.Digest())))
	return out.Bytes()
}

func TestABackupFromWhichNoReplicaCouldStartFailsItsVerification(t *testing.T) {
	t.Parallel()
	whole, path := everyKind(t), filepath.Join(t.TempDir(), "backup")
	must(t, os.WriteFile(path, whole, 0o600))
	_, err := backup.VerifyAll(path)
	must(t, err)

	spoilt := withoutHolds(t, whole)
	_, err = backup.Verify(bytes.NewReader(spoilt), unwatched)
	must(t, errors.Join(err, os.WriteFile(path, spoilt, 0o600)))
	if _, err := backup.VerifyAll(path); !errors.Is(err, checkpoint.ErrDamaged) || !strings.Contains(err.Error(), "the holds of 1 counters are missing") {
		t.Errorf("got %v", err)
	}
}

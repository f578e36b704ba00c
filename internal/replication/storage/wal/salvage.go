package wal

import "github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"

// IsCutShort reports that a file of the log has a size for which Open refuses the whole log.
func IsCutShort(name string, size int64) bool {
	_, inRing := parseFileName(name)
	return inRing && (size == 0 || size%disk.SectorBytes != 0)
}

// Salvage makes a Replay that fails with ErrDamaged first pass all the groups before the
// damage, even if it cannot tell where the log ends. It is for a log that will never be written again.
func (l *Log) Salvage() { l.salvaging = true }

func (l *Log) scanWhileSound(from Position, each func(Position, []byte) error) error {
	s := scanner{files: l.Space.ring, secret: l.secret, limit: from, aheadBytes: readAheadBytes}
	for _, f := range l.Space.ring.from(from) {
		if f.start <= s.limit { // no file is missing so far
			s.limit = f.end
		}
	}
	for at := from; ; {
		group, err := s.group(at)
		if isNoGroup(err) {
			return nil
		}
		if err == nil {
			err = each(at, group)
		}
		if err != nil {
			return err
		}
		at = After(at, len(group))
	}
}

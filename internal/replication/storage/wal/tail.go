package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"

	"github.com/tallyhouse/tallyhouse/internal/replication/storage/disk"
)

// The tail file says where the log ends, and holds a copy of the ring's last page up to
// there. That is always a header short of a page, so the file is a page at most.
//
//	end (8) | length of the copy (4) | checksum (4) | the copy | zeros
const (
	tailName = namePrefix + "tail"
	// inSlotsLength is the length in a tail file that refers to the slots, and holds no copy.
	inSlotsLength = math.MaxUint32
)

// A tail is the end of the log, and what lies before it in the same page.
type tail struct {
	end  Position
	page []byte
	// inSlots means that the log may have gone on from end, as far as the slots of that file say.
	inSlots bool
}

func (t tail) appendTo(dst []byte, s secret) []byte {
	length := uint32(len(t.page))
	if t.inSlots {
		length = inSlotsLength
	}
	dst = binary.LittleEndian.AppendUint64(dst, t.end)
	dst = binary.LittleEndian.AppendUint32(dst, length)
	dst = binary.LittleEndian.AppendUint32(dst, tailSum(header(dst), t.page, s))
	return append(dst, t.page...)
}

// tailSum includes the secret, so that another log's tail file never passes for ours.
func tailSum(h header, page []byte, s secret) uint32 { return h.sumWith(page) ^ uint32(s.mark(0)) }

func parseTail(data []byte, s secret) (t tail, intact bool) {
	h := header(data)
	if len(data) < headerBytes {
		return tail{}, false
	}
	t = tail{end: binary.LittleEndian.Uint64(data), inSlots: h.length() == inSlotsLength}
	if !t.inSlots {
		if int64(h.length()) > int64(len(data)-headerBytes) {
			return tail{}, false
		}
		t.page = data[headerBytes:][:h.length()]
	}
	return t, h.sum() == tailSum(h, t.page, s)
}

// openTail opens the tail file, or makes an empty one if it is missing, and returns what it says, or the slots if it refers to them.
func (l *Log) openTail() (t tail, intact bool, err error) {
	if l.tailFile, err = l.folder.Open(tailName); errors.Is(err, fs.ErrNotExist) {
		return tail{}, false, l.createTail()
	} else if err != nil {
		return tail{}, false, err
	}
	// A killed process may have left it unsynced, and the ring is about to rely on it.
	if err := l.tailFile.Sync(); err != nil {
		return tail{}, false, err
	}
	size, err := l.tailFile.Size()
	if err != nil {
		return tail{}, false, err
	}
	data := make([]byte, min(size, pageBytes))
	if err := disk.ReadFull(l.tailFile, data, 0); errors.Is(err, ErrDamaged) {
		return tail{}, false, nil // a sector that lost its power in mid write may be unreadable
	} else if err != nil {
		return tail{}, false, err
	}
	if t, intact = parseTail(data, l.secret); intact && t.inSlots {
		t, err = l.tailInSlots(t.end)
	}
	return t, intact, err
}

func (l *Log) createTail() (err error) {
	if l.tailFile, err = l.folder.Create(tailName); err != nil {
		return err
	}
	return l.folder.Sync()
}

// commit makes t the end of the log. The ring must be durable up to there.
func (l *Log) commit(t tail) error {
	if err := l.syncTail(t); err != nil {
		return err
	}
	l.advance(t)
	return nil
}

// syncTail writes the tail file. The ring must be at rest, and end in a seal.
func (l *Log) syncTail(t tail) error {
	l.tailBuffer = t.appendTo(l.tailBuffer[:0], l.secret)
	// It is written whole, so that its size stays the same and no sync waits for the file system's journal.
	padding := max(min(pageBytes, int(l.Space.fileBytes))-len(l.tailBuffer), 0)
	l.tailBuffer = append(l.tailBuffer, zeros[:padding]...)
	if _, err := l.tailFile.WriteAt(l.tailBuffer, 0); err != nil {
		return err
	}
	return l.tailFile.Sync()
}

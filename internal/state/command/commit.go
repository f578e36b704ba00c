package command

import (
	"encoding/binary"
	"math"
)

// CommitHead starts a commit, which is what a runner made of a command: these writes
// and this reply, if those records are still as they were read. Otherwise it does nothing,
// has no outcome, and answers that it needs a runner again.
type CommitHead struct {
	// Identity is the fingerprint of the command that it came from. Another run of that
	// command makes another commit, and its session must know the two for the same.
	Identity uint64
	// Stamp is the time at which the command ran.
	Stamp Time
	// Timeless says that neither the writes nor the reply depend on that time,
	// so that they hold at any later one at which the records are the same.
	Timeless bool
	// Lives is for a commit that is not Timeless.
	Lives Lives
	// Insists, if not zero, says that earlier runs have failed. Should this one fail too, it asks the
	// proposers to keep other writes from the keys for so long after its Stamp. No result depends on that.
	Insists Insistence
	// Lead is by how much the time that its first script was told comes before Stamp.
	Lead  Time
	Reply Reply
	// Echoes means that the reply is the value which the first key had, and that Reply is only the length of that.
	// A commit has no room for two long values. It needs format 11.
	Echoes bool
}

// echoesBit follows Timeless and Lives in their byte.
const echoesBit = 1 << 3

// EchoedBytes is for one that Echoes.
func (h *CommitHead) EchoedBytes() int {
	n, _, _ := h.Reply.CutInt()
	return int(min(max(n, 0), MaxCommandBytes))
}

// ReplyBytes bounds what the commit answers if it runs.
func (h CommitHead) ReplyBytes() int {
	if h.Echoes {
		return 1 + binary.MaxVarintLen32 + h.EchoedBytes()
	}
	return len(h.Reply)
}

// Lives says what a commit that used the time does about the lives that it begins, if it is held up. It needs format 9.
type Lives uint8

const (
	// NoLives is for one that begins none.
	NoLives Lives = iota
	// MovableLives count from when it arrives.
	MovableLives
	// FixedLives must end as they did in its draft, since it has also seen or named some key's end.
	FixedLives
)

// Insistence is a time in one byte: milliseconds up to 250, and beyond that each step doubles it, to eight seconds.
type Insistence uint8

const exactInsistence = 250

// InsistFor returns the least Insistence that lasts so many milliseconds, or else the longest.
func InsistFor(ms int64) Insistence {
	i := Insistence(min(max(ms, 0), exactInsistence))
	for i.Ms() < ms && i < math.MaxUint8 {
		i++
	}
	return i
}

// IsRounded reports one of over 250 ms. Only a runner that is far from the other replicas asks for so long.
func (i Insistence) IsRounded() bool { return i > exactInsistence }

// Ms is how long it lasts.
func (i Insistence) Ms() int64 {
	if i <= exactInsistence {
		return int64(i)
	}
	return exactInsistence << (i - exactInsistence)
}

// AppendCommit starts a commit. The caller then appends exactly that many parts.
func AppendCommit(dst []byte, h CommitHead, parts int) Command {
	dst = le.AppendUint64(le.AppendUint64(append(dst, byte(KindCommit)), h.Identity), uint64(h.Stamp))
	timing := byte(h.Lives) << 1
	if h.Timeless {
		timing = 1
	}
	if h.Echoes {
		timing |= echoesBit
	}
	dst = binary.AppendUvarint(append(dst, timing, byte(h.Insists)), uint64(h.Lead))
	return binary.AppendUvarint(AppendBytes(dst, h.Reply), uint64(parts))
}

// CommitHead reads what lies between a commit's kind and its count.
func (r *Reader) CommitHead() CommitHead {
	const longestLead = uint64(MaxOps * Microsecond)
	identity, stamp, timing := r.Uint64(), min(max(Time(r.Uint64()), 0), LatestStamp), r.Byte()
	return CommitHead{identity, stamp, timing&1 != 0, Lives(timing &^ echoesBit >> 1), Insistence(r.Byte()), Time(min(r.Uvarint(), longestLead)), r.Bytes(), timing&echoesBit != 0}
}

// IsCommit reports whether the command is a commit, numbered or not.
func (c Command) IsCommit() bool { return Command(c.unnumbered()).Kind() == KindCommit }

package draft

import (
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/base/format"
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/eval"
)

// Commit appends the command's commit, or reports false if that would be too large.
// A commit has its command's number, and then its reply. Otherwise it answers OK.
func (d *Draft) Commit(dst []byte, c command.Command, reply command.Reply) (commit command.Command, ok bool) {
	reads := d.expected
	if _, inner, _ := c.Numbering(); inner.Kind() == command.KindOnce && d.repeated {
		// Its reply rests on the id alone, so the writers of a busy key cannot keep it failing.
		reads = slices.DeleteFunc(slices.Clone(reads), func(op command.Op) bool { return op.Kind != command.KindExpectID || command.IsMarkedID(op.Key) })
	}
	return d.appendCommit(dst, c, reply, reads, d.writes)
}

// Abort is Commit without the writes. They stay in the draft, which is then wrong about
// their keys. If even the reads are too many, the reply stands whatever they find.
func (d *Draft) Abort(dst []byte, c command.Command, reads eval.Reads, reply command.Reply) command.Command {
	if commit, ok := d.appendCommit(dst, c, reply, reads, nil); ok {
		return commit
	}
	return d.AbortUnread(dst, c, reads, reply)
}

// AbortUnread is Abort for a reply that does not depend on any record. It still names one key, the
// same in every run, so that all replicas put this commit and any other in one order.
func (d *Draft) AbortUnread(dst []byte, c command.Command, reads eval.Reads, reply command.Reply) command.Command {
	d.usedTime, d.watched = false, nil
	commit, _ := d.appendCommit(dst, c, reply, eval.Reads{{Kind: reads[0].Kind, Key: reads[0].Key, N: eval.AnyValue}}, nil)
	return commit
}

const (
	maxCommitBytes = command.MaxCommandBytes - command.MaxNumberingBytes
	// errorReplyBytes is more than any error takes with which a runner aborts.
	errorReplyBytes = 512
)

// appendCommit pools the facts if there is no room to spell them out. So whether
// reads are too many, which no commit could check, does not depend on a draft that may be old.
func (d *Draft) appendCommit(dst []byte, c command.Command, reply command.Reply, reads eval.Reads, writes []write) (commit command.Command, ok bool) {
	if commit, ok = d.appendParts(dst, c, reply, false, reads, writes); ok {
		return commit, true
	}
	if length, echoes := d.echoOf(reply, reads); echoes {
		return d.appendParts(dst, c, length, true, reads.Pooled(), writes)
	}
	return d.appendParts(dst, c, reply, false, reads.Pooled(), writes)
}

// echoOf returns what stands for a reply that is the old value of the first key, as that of GETEX or GETSET is.
func (d *Draft) echoOf(reply command.Reply, reads eval.Reads) (length command.Reply, echoes bool) {
	v, _, _ := reply.Next()
	if d.M.Store.Format < format.Eleven || v.Type != command.TypeBulk || len(reads) == 0 || !eval.ExpectsValue(&reads[0], v.Bytes) {
		return nil, false
	}
	return command.AppendInt(nil, int64(len(v.Bytes))), true
}

func (d *Draft) appendParts(dst []byte, c command.Command, reply command.Reply, echoes bool, reads eval.Reads, writes []write) (commit command.Command, ok bool) {
	head := command.CommitHead{Stamp: d.M.Txn.Stamp, Timeless: !d.usedTime, Insists: d.insists, Reply: command.AppendOK(nil)}
	if d.usedTime {
		head.Lead = d.lead
	}
	if d.usedTime && len(writes) > 0 {
		head.Lives = d.Lives.ofCommit()
	}
	if n, inner, numbered := c.Numbering(); numbered {
		head.Identity, head.Reply = d.Identity(inner), reply
		head.Echoes = echoes
		dst = n.Append(dst)
	}
	reads = append(slices.Clip(reads), d.watched...)
	start, ops := len(dst), len(reads)
	for i := range writes {
		ops += len(writes[i].pages)
	}
	dst = command.AppendCommit(dst, head, ops+len(writes))
	for _, op := range reads {
		dst = op.Append(dst)
	}
	// Reads that left no room for an error would get one unchecked, from a draft that may be old.
	readsFit := len(dst)-start-len(head.Reply)+errorReplyBytes <= maxCommitBytes
	for _, w := range writes {
		if len(dst)-start > command.MaxCommandBytes {
			break
		}
		if w.command == nil {
			w.put = d.Lives.withLife(w.put)
			dst, ops = w.appendPuts(dst), ops+1
		} else {
			r := command.NewReader(w.command)
			dst, ops = append(dst, w.command...), ops+r.CountOps()
		}
	}
	return dst, readsFit && ops <= command.MaxOps && len(dst)-start <= maxCommitBytes && len(reply) <= command.MaxCommandBytes
}

func (d *Draft) Identity(c command.Command) uint64 {
	d.scratch = append(d.scratch[:0], c...)
	return d.M.Store.HashKeys.IdentityOfCall(d.scratch)
}

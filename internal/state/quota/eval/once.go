package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/state/command"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/record"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
	"github.com/tallyhouse/tallyhouse/internal/state/table"
)

// once runs a TH.ONCE that is not held up.
func (e *Evaluator) once(p command.Parts) {
	earliest, _ := e.txn.ArrivalOf(p[0].Bytes)
	key, ttlMs, body := e.store.Lookahead.KeyOf(&p[0].Op), p[0].TTLMs, p[1:]
	cmd, now := body[0].Bytes, max(e.txn.Stamp, e.store.Clock)
	switch first := e.store.IDs.OwnRecord(key); {
	case first.Reply == nil || first.Deadline <= earliest && !first.Pins(e.store.Clock):
		start := len(e.txn.Out)
		e.Write(body)
		if len(e.txn.Out)-start > record.MaxOnceReplyBytes { // only in a commit, and no runner makes such a one
			e.txn.Out = command.AppendError(e.txn.Out[:start], command.CodeErr, "the reply is too long for TH.ONCE to remember")
		}
		first = record.Remembered{Deadline: now.PlusMs(ttlMs), Fingerprint: e.store.Lookahead.FingerprintOfBody(&p[0].Op), Reply: e.txn.Out[start:]}
		e.store.IDs.Put(key, first)
		e.store.IDs.Changed(key, first)
	case e.store.HashKeys.IsFingerprintOf(first.Fingerprint, cmd):
		e.txn.Out = append(e.txn.Out, first.Reply...)
	default:
		e.txn.Out = command.AppendError(e.txn.Out, command.CodeErr, txn.TextOtherCommand)
	}
}

// appendIDFacts appends all that the outcome of a TH.ONCE depends on. The time is always
// among that, so that a commit which is held up fails, and its command is judged anew.
func (cm *Committer) appendIDFacts(dst []byte, key *table.Key) []byte {
	now := max(cm.txn.Stamp, cm.store.Clock)
	if b := cm.store.Get(key); b != nil && record.IdKept(record.DecodeRemembered(b).Deadline, now) {
		dst = append(dst, b...)
	}
	if cm.store.IDs.OwnRecord(key).Pins(cm.store.Clock) {
		dst = append(dst, 1)
	}
	return record.Le.AppendUint64(dst, uint64(now))
}

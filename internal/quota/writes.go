package quota

import "hash/crc32"

// WriteSum adds up a checksum of every value that a machine has written to a key, as of the end of an era.
// Writes to one key come in one order everywhere, so between two barriers every machine's sum grows by the
// same amount. Blind adds are left out, since the values that they pass through depend on their order.
//
// It is only a hint that a checkpoint is worth taking. A client that steers it gains nothing.
type WriteSum struct{ Era, Sum uint64 }

type writeSums struct {
	// ordered means that the running command is a write.
	ordered   bool
	sum       uint64
	atBarrier WriteSum
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (w *writeSums) add(entry []byte) {
	if w.ordered {
		w.sum += uint64(crc32.Checksum(entry, castagnoli))
	}
}

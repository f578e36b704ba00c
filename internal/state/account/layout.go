package account

import (
	"encoding/binary"
	"slices"
	"unsafe"
)

// The records that every request touches are little-endian words, and are copied to and from memory whole.
// They keep their lengths from one request to the next, so a store can change them where they lie.
//
//	level:     usage, the rest
//	customer:  usage, books, each live promotion, the rest
//	the rest:  what each bucket lacks; what each has refilled, in four bytes; its own options' numbers, and names
//	call:      end, and the cost, tokens and units that it holds
//	           or end, and in one word a set bit, a small cost and a few tokens: most calls then become receipts without moving
//	receipt:   end, zero

const (
	usageBytes  = 22 * 8
	booksBytes  = 16 * 8
	bucketBytes = 8 + 4

	// The structs have no padding, or this does not compile.
	_ = uint(usageBytes-int(unsafe.Sizeof(usage{}))) + uint(int(unsafe.Sizeof(usage{}))-usageBytes)
	_ = uint(booksBytes-int(unsafe.Sizeof(books{}))) + uint(int(unsafe.Sizeof(books{}))-booksBytes)
)

func init() {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		panic("account: this processor is not little-endian")
	}
}

func (u *usage) bytes() *[usageBytes]byte { return (*[usageBytes]byte)(unsafe.Pointer(u)) }
func (b *books) bytes() *[booksBytes]byte { return (*[booksBytes]byte)(unsafe.Pointer(b)) }

func (l *level) decode(value []byte) (ok bool) {
	if len(value) < usageBytes {
		return false
	}
	*l.usage.bytes() = [usageBytes]byte(value)
	return l.decodeRest(value[usageBytes:])
}

func (l *level) decodeRest(rest []byte) (ok bool) {
	count := l.hasBuckets.count()
	if l.hasBuckets&^bucketLimits != 0 || l.hasOwn&^allOptions != 0 || len(rest) < count*bucketBytes {
		return false
	}
	lacks, refilled := rest, rest[8*count:]
	for o := range l.hasBuckets.all() {
		l.buckets[o] = bucket{int64(le.Uint64(lacks)), le.Uint32(refilled)}
		lacks, refilled = lacks[8:], refilled[4:]
	}
	if l.own.has = l.hasOwn; l.hasOwn == 0 {
		return len(refilled) == 0
	}
	c := reading(refilled)
	l.own.codeValues(&c)
	return c.end() == nil
}

func (l *level) append(dst []byte) []byte {
	l.hasOwn = l.own.has
	return l.appendRest(append(dst, l.usage.bytes()[:]...))
}

func (l *level) appendRest(dst []byte) []byte {
	start, count := len(dst), l.hasBuckets.count()
	dst = slices.Grow(dst, count*bucketBytes)[:start+count*bucketBytes]
	lacks, refilled := dst[start:], dst[start+8*count:]
	for o := range l.hasBuckets.all() {
		le.PutUint64(lacks, uint64(l.buckets[o].lacks))
		le.PutUint32(refilled, l.buckets[o].refilled)
		lacks, refilled = lacks[8:], refilled[4:]
	}
	if l.hasOwn == 0 {
		return dst
	}
	c := writing(dst)
	l.own.codeValues(&c)
	return c.bytes
}

// isSound is for one that has just been decoded.
func (l *level) isSound(allowed optionSet) bool {
	return l.own.has&^allowed == 0 && l.own.check() == nil && (l.own.has == 0 || l.isSet()) && l.at >= 0 && l.end > 0
}

func (cu *customerRecord) decode(value []byte) (ok bool) {
	if len(value) < usageBytes+booksBytes {
		return false
	}
	*cu.usage.bytes(), *cu.books.bytes() = [usageBytes]byte(value), [booksBytes]byte(value[usageBytes:])
	rest := value[usageBytes+booksBytes:]
	if cu.live > maxPromotions || len(rest) < 16*int(cu.live) {
		return false
	}
	for i := range cu.live {
		cu.promotions[i], rest = promotion{int64(le.Uint64(rest)), int64(le.Uint64(rest[8:]))}, rest[16:]
	}
	return cu.decodeRest(rest)
}

func (cu *customerRecord) append(dst []byte) []byte {
	cu.hasOwn = cu.own.has
	dst = append(append(dst, cu.usage.bytes()[:]...), cu.books.bytes()[:]...)
	for _, p := range cu.promotions[:cu.live] {
		dst = le.AppendUint64(le.AppendUint64(dst, uint64(p.left)), uint64(p.expires))
	}
	return cu.appendRest(dst)
}

const shortCostBits, shortTokensBits = 34, 29

// A receipt's record outlasts it by graceMs, so that a try which has arrived in its life finds it.
func (k *call) decode(value []byte) (ok bool) {
	switch {
	case IsReceipt(value):
		k.end, k.receipt = End(value)-graceMs, true
		return true
	case len(value) == ReceiptBytes:
		both := le.Uint64(value[8:]) >> 1
		k.held[Cost], k.held[Tokens], k.held[Units] = int64(both%(1<<shortCostBits)), int64(both>>shortCostBits), 0
	case len(value) == OpenCallBytes:
		k.held[Cost], k.held[Tokens], k.held[Units] = int64(le.Uint64(value[8:])), int64(le.Uint64(value[16:])), int64(le.Uint64(value[24:]))
	default:
		return false
	}
	k.end, k.receipt, k.held[Requests] = End(value), false, 1
	return true
}

func (k *call) append(dst []byte) []byte {
	if k.receipt {
		return le.AppendUint64(le.AppendUint64(dst, uint64(k.end+graceMs)), 0)
	}
	cost, tokens, units := uint64(k.held[Cost]), uint64(k.held[Tokens]), uint64(k.held[Units])
	if dst = le.AppendUint64(dst, uint64(k.end)); cost>>shortCostBits|tokens>>shortTokensBits|units == 0 {
		return le.AppendUint64(dst, (tokens<<shortCostBits|cost)<<1|1)
	}
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(dst, cost), tokens), units)
}

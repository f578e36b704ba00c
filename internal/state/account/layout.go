package account

import (
	"bytes"
	"encoding/binary"
	"unsafe"
)

// The records that every request touches are little-endian words, and are copied to and from memory whole.
// They keep their lengths from one request to the next, so a store can change them where they lie.
//
//	level:     usage, the rest
//	customer:  usage, the rest, each live promotion, books
//	the rest:  what each bucket lacks; what each has refilled, in four bytes; its own options' numbers, and names; zeros to end the word
//	call:      end, and the cost, tokens and units that it holds
//	           or end, and in one word a set bit, a small cost and a few tokens: most calls then become receipts without moving
//	receipt:   end, zero

const (
	usageBytes     = 22 * 8
	booksBytes     = 16 * 8
	bucketBytes    = 8 + 4
	promotionBytes = 2 * 8

	// The structs have no padding, or this does not compile.
	_ = uint(usageBytes-int(unsafe.Offsetof(level{}.rest))) + uint(int(unsafe.Offsetof(level{}.rest))-usageBytes)
	_ = uint(booksBytes-int(unsafe.Sizeof(books{}))) + uint(int(unsafe.Sizeof(books{}))-booksBytes)
)

// levelRest has room for all that follows a customer's usage.
type levelRest [MaxCustomerValueBytes - usageBytes]byte

func init() {
	if binary.NativeEndian.Uint16([]byte{1, 0}) != 1 {
		panic("account: this processor is not little-endian")
	}
}

func (u *usage) bytes() *[usageBytes]byte { return (*[usageBytes]byte)(unsafe.Pointer(u)) }
func (b *books) bytes() *[booksBytes]byte { return (*[booksBytes]byte)(unsafe.Pointer(b)) }

// usageOf points into the value of a customer or a level.
func usageOf(value []byte) *usage { return (*usage)(unsafe.Pointer((*[usageBytes]byte)(value))) }

// record is its usage and its rest.
func (l *level) record() *[MaxCustomerValueBytes]byte {
	return (*[MaxCustomerValueBytes]byte)(unsafe.Pointer(l))
}

// These take a bucket's place among those that the level has.

func (l *level) lacks(i int) int64 { return *l.lacksAt(i) }

func (l *level) lacksAt(i int) *int64 { return &(*[buckets]int64)(unsafe.Pointer(&l.rest))[i] }

func (l *level) refilledAt(i int) *uint32 {
	return &(*[3 * buckets]uint32)(unsafe.Pointer(&l.rest))[2*l.bucketCount+i]
}

func (l *level) bucket(i int) bucket       { return bucket{*l.lacksAt(i), *l.refilledAt(i)} }
func (l *level) setBucket(i int, b bucket) { *l.lacksAt(i), *l.refilledAt(i) = b.lacks, b.refilled }

func (l *level) ownValues() []byte { return l.rest[l.bucketCount*bucketBytes : l.restBytes] }

// override lays the level's own numbers over its tier's.
func (l *level) override() {
	l.overridden, l.numbers = l.tier.numbers, &l.overridden
	for left, values := l.own&numbers, l.ownValues(); left != 0; left, values = left.withoutFirst(), values[8:] {
		l.overridden[left.first()] = int64(le.Uint64(values))
	}
}

// ownName is for optionTier or optionMembers, which the level must have.
func (l *level) ownName(o option) []byte {
	names := l.ownValues()[8*(l.own&numbers).count():]
	if o == optionMembers && l.own.has(optionTier) {
		names = names[1+names[0]:]
	}
	return names[1:][:names[0]]
}

func (l *level) ownTerms() (t terms) {
	c := reading(l.ownValues())
	t.has = l.own
	t.codeValues(&c)
	return t
}

// changeBuckets gives it those that are in force.
func (l *level) changeBuckets() {
	if l.own == 0 { // as for every level that is new
		l.layOut(l.inForce&bucketLimits, &noTier.terms)
	} else {
		own := l.ownTerms()
		l.layOut(l.inForce&bucketLimits, &own)
	}
}

// layOut makes the rest anew. Of those buckets, one that the level did not have is full.
func (l *level) layOut(has optionSet, own *terms) {
	var kept [buckets]bucket
	for o := range (has & l.hasBuckets).all() {
		kept[has.countBefore(o)] = l.bucket(l.hasBuckets.countBefore(o))
	}
	l.hasBuckets, l.own, l.bucketCount = has, own.has, has.count()
	for i, b := range kept[:l.bucketCount] {
		l.setBucket(i, b)
	}
	c := writing(l.rest[:l.bucketCount*bucketBytes]) // in place, since it has room
	own.codeValues(&c)
	l.restBytes = (len(c.bytes) + 7) &^ 7
	clear(l.rest[len(c.bytes):l.restBytes])
}

// decode takes a value that has passed Check.
func (l *level) decode(value []byte) {
	l.restBytes = copy(l.record()[:], value) - usageBytes
	l.bucketCount = l.hasBuckets.count()
}

// encoded is valid until the level changes.
func (l *level) encoded() []byte { return l.record()[:usageBytes+l.restBytes] }

// decodeAny is safe on any bytes. It fails unless they are a level with no other options than those.
func (l *level) decodeAny(value []byte, allowed optionSet) (ok bool) {
	if len(value) < usageBytes || len(value) > MaxCustomerValueBytes {
		return false
	}
	if l.decode(value); l.hasBuckets&^bucketLimits != 0 || l.own&^allowed != 0 || l.restBytes < l.bucketCount*bucketBytes {
		return false
	}
	own := l.ownTerms()
	l.layOut(l.hasBuckets, &own)
	return bytes.Equal(l.encoded(), value) && own.check() == nil && (l.own == 0 || l.isSet()) && l.at >= 0 && l.end > 0
}

// decodeWallet returns the part of a customer's value that any level has.
func (cu *customerRecord) decodeWallet(value []byte) (ofLevel []byte) {
	end := len(value) - booksBytes
	*cu.books.bytes() = [booksBytes]byte(value[end:])
	for i := min(int(cu.live), maxPromotions, end/promotionBytes) - 1; i >= 0; i-- {
		end -= promotionBytes
		cu.promotions[i] = promotion{int64(le.Uint64(value[end:])), int64(le.Uint64(value[end+8:]))}
	}
	return value[:end]
}

func (cu *customerRecord) decode(value []byte) { cu.level.decode(cu.decodeWallet(value)) }

func (cu *customerRecord) decodeAny(value []byte) (ok bool) {
	return len(value) >= booksBytes && cu.level.decodeAny(cu.decodeWallet(value), customerOptions) && cu.live <= maxPromotions
}

func (cu *customerRecord) encoded() []byte {
	value := cu.level.encoded()
	for _, p := range cu.promotions[:cu.live] {
		value = le.AppendUint64(le.AppendUint64(value, uint64(p.left)), uint64(p.expires))
	}
	return append(value, cu.books.bytes()[:]...)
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

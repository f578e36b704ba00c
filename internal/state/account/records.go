package account

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Place says which of a Request's records a name is. The first are its levels, from the customer down.
type Place uint8

const (
	// PlaceOfID is its call or its payment.
	PlaceOfID Place = MaxLevels + iota
	// Elsewhere is any record that a Request does not name.
	Elsewhere
)

// Records keeps a Machine's records. No method may keep a name or a value that it is given.
type Records interface {
	// Get returns nil if there is none. The value need only last until the next Put or Delete.
	Get(at Place, name []byte) []byte
	Put(at Place, kind Kind, name, value []byte)
	Delete(at Place, name []byte)
}

var le = binary.LittleEndian

// End is the time of Service from which a record may be freed, if no later command is given an earlier time.
// Every value begins with it.
func End(value []byte) int64 { return int64(le.Uint64(value)) }

// IsSet reports whether the value is that of a customer or a level that has been set.
func IsSet(level []byte) bool { return End(level) == never }

// IsReceipt takes the value of any record.
func IsReceipt(value []byte) bool { return len(value) == ReceiptBytes && le.Uint64(value[8:]) == 0 }

// Summary is a number in which a customer's time, and what it has used or holds, nearly always show.
func Summary(customer []byte) uint64 {
	u := usageOf(customer)
	return uint64(u.at + 3*u.inPeriod[Cost] + 5*u.inPeriod[Requests] + 7*u.inPeriod[Tokens] + 9*u.inPeriod[Units] + 11*u.holds.of(Cost) + 13*u.holds.calls())
}

// The longest value of each kind. A level's is that of one that is not set.
const (
	MaxLevelValueBytes    = usageBytes + buckets*bucketBytes
	MaxSetLevelValueBytes = MaxLevelValueBytes + 8*int(optionAllowance) + 2*MaxLevelBytes + 8
	MaxCustomerValueBytes = MaxSetLevelValueBytes + 8*int(optionSuspended-optionAllowance) + booksBytes + promotionBytes*maxPromotions
	MaxStatementsBytes    = 8 + 1 + keptStatements*(8*(3+int(totalCount))+1+MaxLevelBytes)
	MaxRefusalsBytes      = 8 + 1 + keptSpells*(2+3*8)
	OpenCallBytes         = 4 * 8
	ReceiptBytes          = 2 * 8
	PaymentBytes          = 3*8 + 2
)

// Check returns an error unless a machine could have put the value under that name.
func Check(name, value []byte) error {
	ok := false
	switch kind := KindOf(name); kind {
	case KindCustomer:
		ok = new(customerRecord).decodeAny(value)
	case KindLevel:
		ok = new(level).decodeAny(value, lowerOptions)
	case KindCall:
		ok = new(call).decode(value)
	case KindPayment:
		ok = decode(new(payment), value)
	case KindStatements:
		ok = decode(new(statements), value)
	case KindRefusals:
		ok = decode(new(refusals), value)
	default:
		return errors.New("no record of an account has that name")
	}
	if !ok {
		return errMalformed
	}
	return nil
}

// coded is a record that no granted request touches, and that has one list of fields for reading and writing.
type coded interface{ code(*codec) }

func decode(r coded, value []byte) (ok bool) {
	c := reading(value)
	r.code(&c)
	return c.end() == nil
}

func mustDecode(ok bool, name, value []byte) {
	if !ok {
		panic(fmt.Sprintf("account: the record %q is malformed: %x", name, value))
	}
}

// store reads and writes coded records.
type store struct {
	Records
	codec codec
	// Scratch space.
	encoded, name []byte
}

// read leaves r alone if there is no such record. It finds one that has ended too, unless that has been freed.
func (s *store) read(at Place, name []byte, r coded) (found bool) {
	value := s.Get(at, name)
	if value != nil {
		s.codec = reading(value)
		r.code(&s.codec)
		mustDecode(s.codec.end() == nil, name, value)
	}
	return value != nil
}

func (s *store) write(at Place, kind Kind, name []byte, r coded) {
	s.codec = writing(s.encoded[:0])
	r.code(&s.codec)
	s.put(at, kind, name, s.codec.bytes)
}

// put takes a value that has been appended to encoded[:0].
func (s *store) put(at Place, kind Kind, name, value []byte) {
	s.encoded = value
	s.Put(at, kind, name, value)
}

// nameOf returns that of a customer's statements or refusals. It is valid until the next call.
func (s *store) nameOf(kind Kind, customer []byte) []byte {
	s.name = append(append(s.name[:0], customer...), '/', byte(kind))
	return s.name
}

// lasting is the End of a record that stays until it is deleted.
func lasting(c *codec) {
	end := int64(never)
	c.word(&end)
	c.require(end == never)
}

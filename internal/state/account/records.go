package account

import (
	"encoding/binary"
	"fmt"
)

// Kind is a sort of record. Each has names of its own. The values are part of the disk format.
type Kind uint8

const (
	KindTier       Kind = iota + 1 // named after the tier
	KindCustomer                   // acme/
	KindLevel                      // acme/lab/
	KindCall                       // acme/lab//id: an open call, and then its receipt
	KindPayment                    // acme//id
	KindStatements                 // acme/
	KindRefusals                   // acme/
)

// Records keeps a Machine's records. No method may keep a name or a value that it is given.
type Records interface {
	// Get returns nil if there is none. The value need only last until the next Put or Delete.
	Get(kind Kind, name []byte) []byte
	Put(kind Kind, name, value []byte)
	Delete(kind Kind, name []byte)
	// Scan visits a bounded number of records, and returns where to go on. Zero starts and ends.
	// A whole scan visits once every record that is there throughout. Visit may call Get.
	Scan(cursor uint64, visit func(kind Kind, name []byte)) (next uint64)
}

// End is the time from which a record may be freed, if no later command is given an earlier time.
// Every value begins with it.
func End(value []byte) int64 { return int64(binary.LittleEndian.Uint64(value)) }

// record is the decoded form of a value.
type record interface{ code(*codec) }

// Check returns an error unless the value is a record of that kind.
func Check(kind Kind, value []byte) error {
	var r record
	switch kind {
	case KindTier:
		r = new(tier)
	case KindCustomer:
		r = new(customerRecord)
	case KindLevel:
		r = new(level)
	case KindCall:
		r = new(call)
	case KindPayment:
		r = new(payment)
	case KindStatements:
		r = new(statements)
	case KindRefusals:
		r = new(refusals)
	default:
		return fmt.Errorf("there is no kind %d of record", kind)
	}
	c := reading(value)
	r.code(&c)
	return c.end()
}

// store reads and writes decoded records.
type store struct {
	Records
	codec   codec
	encoded []byte
}

// read leaves r alone if there is no such record. It finds one that has ended too, unless that has been freed.
func (s *store) read(kind Kind, name []byte, r record) (found bool) {
	value := s.Get(kind, name)
	if value == nil {
		return false
	}
	s.codec = reading(value)
	if r.code(&s.codec); s.codec.end() != nil {
		panic(fmt.Sprintf("account: the record %q of kind %d is malformed: %x", name, kind, value))
	}
	return true
}

func (s *store) write(kind Kind, name []byte, r record) {
	s.codec = writing(s.encoded[:0])
	r.code(&s.codec)
	s.encoded = s.codec.bytes
	s.Put(kind, name, s.encoded)
}

// lasting is the End of a record that stays until it is deleted.
func lasting(c *codec) {
	end := int64(never)
	c.word(&end)
	c.require(end == never)
}

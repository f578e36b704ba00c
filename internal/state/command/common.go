package command

// Common takes apart the forms that most traffic has, in a few comparisons: an
// add, a debit or a GET with no flags, a short key and a small amount. All that
// it accepts is valid. For anything else it returns a zero kind, and the reader
// and the validator, which define what it must do, take over.
//
// c must not be numbered. It returns no struct, so that all stays in registers.
func Common(c []byte) (kind Kind, key []byte, n int64) {
	if len(c) < 3 {
		return 0, nil, 0
	}
	kind, end := Kind(c[0]), 2+int(c[1])
	if c[1]-1 >= 0x7f || end > len(c) { // the length must be 1 to 127
		return 0, nil, 0
	}
	key, amount := c[2:end:end], c[end:]
	var zigzag uint64
	switch {
	case len(amount) == 0 && kind == KindGet:
		return kind, key, 0
	case len(amount) == 1 && amount[0] < 0x80:
		zigzag = uint64(amount[0])
	case len(amount) == 2 && amount[0] >= 0x80 && amount[1]-1 < 0x7f:
		zigzag = uint64(amount[0]&0x7f) | uint64(amount[1])<<7
	default:
		return 0, nil, 0
	}
	// A debit of nothing is a read, and one of less than nothing is invalid.
	if n = int64(zigzag>>1) ^ -int64(zigzag&1); kind == KindAdd || kind == KindDebit && n > 0 {
		return kind, key, n
	}
	return 0, nil, 0
}

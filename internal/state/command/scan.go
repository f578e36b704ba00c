package command

import (
	"encoding/binary"
	"math/bits"
)

// These do the work of a Reader on the path of every command, where its fields would be loaded and stored for each number.
// Each reads at a place in data, and returns the next. After anything malformed that is beyond the end, and stays so.
// Each is small enough to be inlined.

func uvarintAt(data []byte, at int) (x uint64, next int) {
	for shift := uint(0); uint(at) < uint(len(data)) && shift < 64; shift += 7 {
		b := data[at]
		if x, at = x|uint64(b&0x7f)<<shift, at+1; b < 0x80 {
			if b == 0 && shift > 0 || b > 1 && shift == 63 {
				break // padding, or bits beyond the 64th, would give one command two spellings
			}
			return x, at
		}
	}
	return 0, len(data) + 1
}

func signed(x uint64) int64 { return int64(x>>1) ^ -int64(x&1) }

// bytesAt takes so many.
func bytesAt(data []byte, n uint64, at int) (b []byte, next int) {
	if at > len(data) || n > uint64(len(data)-at) {
		return nil, len(data) + 1
	}
	next = at + int(n)
	return data[at:next:next], next
}

// continued has the bit by which each of eight bytes of a number says that another follows.
const continued = 0x8080808080808080

// AppendUvarintAtOnce is binary.AppendUvarint without a step for each byte. It may use any spare capacity of dst.
func AppendUvarintAtOnce(dst []byte, x uint64) []byte {
	at := len(dst)
	if x >= 1<<56 || cap(dst)-at < 8 {
		return binary.AppendUvarint(dst, x)
	}
	x = x&0x000000000fffffff | x&0x00fffffff0000000<<4
	x = x&0x00003fff00003fff | x&0x0fffc0000fffc000<<2
	x = x&0x007f007f007f007f | x&0x3f803f803f803f80<<1
	lastByte := uint(bits.Len64(x|1)-1) / 8
	le.PutUint64(dst[at:at+8], x|continued&(1<<(lastByte*8&63)-1))
	return dst[:at+int(lastByte)+1]
}

// AppendVarintAtOnce is that for a number with a sign.
func AppendVarintAtOnce(dst []byte, n int64) []byte {
	return AppendUvarintAtOnce(dst, uint64(n<<1^n>>63))
}

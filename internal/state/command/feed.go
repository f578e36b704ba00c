package command

import "encoding/binary"

// ResizeFeed is the command of KindResizeFeed. It commutes with all others but its like.
func ResizeFeed(bytes int64) Command {
	return binary.LittleEndian.AppendUint32([]byte{byte(KindResizeFeed)}, uint32(bytes))
}

// FeedBytes reads a command of KindResizeFeed. It is safe on any bytes.
func (c Command) FeedBytes() (int64, error) {
	if len(c) != 1+4 || c[0] != byte(KindResizeFeed) {
		return 0, errMalformed
	}
	return int64(binary.LittleEndian.Uint32(c[1:])), nil
}

// IsUpkeep reports whether k is the kind of a replica's own command, which has no keys.
func (k Kind) IsUpkeep() bool { return k == KindClaims || k == KindResizeFeed }

package command

// Version is what a KindWatch answers. A key that still has it has not changed since.
type Version struct {
	// Time is never the same after a write.
	Time Time
	// Balance is a counter's, low word first. It shows a hold that has come back by itself.
	Balance [2]int64
}

// Append encodes the version as a reply.
func (v Version) Append(dst []byte) Reply {
	return AppendInts(dst, int64(v.Time), v.Balance[0], v.Balance[1])
}

// Version decodes what [Version.Append] wrote. It is safe on any bytes.
func (r Reply) Version() (v Version, ok bool) {
	ints, ok := r.Ints(make([]int64, 0, 3))
	if !ok || len(ints) != 3 {
		return v, false
	}
	return Version{Time(ints[0]), [2]int64(ints[1:])}, true
}

// AppendWatch appends a transaction that watches keys, and answers a Version for each.
// A missing key for which takesRoom reports false keeps its version only until the next barrier.
func AppendWatch(dst []byte, keys [][]byte, takesRoom func(key []byte) bool) Command {
	dst = AppendGroup(dst, KindMulti, len(keys))
	for _, key := range keys {
		op := Op{Kind: KindWatch, Key: key}
		if takesRoom(key) {
			op.N = 1
		}
		dst = op.Append(dst)
	}
	return dst
}

// WatchWithoutRoom returns the form of a valid command from AppendWatch that takes no
// room, and has no number. For any other command it returns nil.
func (c Command) WatchWithoutRoom() Command {
	if Command(c.unnumbered()).Kind() != KindMulti {
		return nil
	}
	var keys [][]byte
	for part := range c.Parts() {
		op, _ := part.Op()
		if op.Kind != KindWatch {
			return nil
		}
		keys = append(keys, op.Key)
	}
	if len(keys) == 0 {
		return nil
	}
	return AppendWatch(nil, keys, func([]byte) bool { return false })
}

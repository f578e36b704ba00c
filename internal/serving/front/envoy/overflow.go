package envoy

// In an outage each request that fails brings a release, and few of those have a hold to free. The few are the first, whose
// begins ran before the outage, and the last, whose begins reach an edge that has recovered. So the backlog keeps both.

// maxOverflow is some seconds' worth, in about 2 MiB.
const maxOverflow = 4096

// overflow has the latest releases that found no room, oldest first. They are in no file.
type overflow []*sum

func (o *overflow) push(s *sum) {
	if len(*o) == maxOverflow {
		(*o)[0] = nil
		*o = (*o)[1:]
	}
	*o = append(*o, s)
}

// admitOverflow follows the end of a sum, and gives its room to the latest release.
func (b *backlog) admitOverflow() {
	last := len(b.overflow) - 1
	if last < 0 || !b.hasRoom(b.overflow[last]) {
		return
	}
	s := b.overflow[last]
	b.overflow[last] = nil
	b.overflow = b.overflow[:last]
	b.admit(s)
}

package local

// Reserve claims a block of loopback addresses, for a test that starts processes of its own.
func Reserve() (addrs []string, release func(), err error) {
	p, err := claimPorts(0, 1, 0)
	if err != nil {
		return nil, nil, err
	}
	for kind := range portKinds {
		for slot := range maxSlots {
			addrs = append(addrs, p.addr(kind, slot))
		}
	}
	return addrs, p.release, nil
}

package syntax

// refused are commands that limiters send, and that could not be answered truly.
var refused = []struct {
	names  []string
	reason string
}{
	{[]string{"PUBLISH", "SPUBLISH"}, "Tallyhouse does not pass messages between clients"},
	{[]string{"SCAN", "KEYS"}, "no one command can see all keys; send SCAN by itself, outside any script"},
	{
		[]string{"HEXPIRE", "HPEXPIRE", "HEXPIREAT", "HPEXPIREAT", "HTTL", "HPTTL", "HEXPIRETIME", "HPEXPIRETIME", "HPERSIST", "HGETEX", "HSETEX"},
		"only a whole key can expire in Tallyhouse; give each field a key of its own",
	},
}

// WhyNot says why a command is unknown, if it was left out on purpose.
func WhyNot(name []byte) (reason string) {
	for _, r := range refused {
		for _, each := range r.names {
			if Is(name, each) {
				return r.reason
			}
		}
	}
	return ""
}

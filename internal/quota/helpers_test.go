package quota

// epoch is where the tests' time starts: a whole hour, in 2027.
const epoch Time = 1_800_000_000 * second

// snapshot captures the machine at its agreed clock, in one go.
func snapshot(m *Machine) [][]byte {
	m.Barrier(0)
	m.BeginCapture()
	chunks := make([][]byte, m.config.Chunks)
	for i := range chunks {
		for done := false; !done; {
			chunks[i], done = m.CaptureStep(chunks[i])
		}
	}
	return chunks
}

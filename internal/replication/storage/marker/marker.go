// Package marker remembers how far a replica's folder has got, somewhere else than in that folder.
//
// A folder cannot know that it has been put back to an older copy. A marker can, as long as
// the machine stays up: it lives in memory, where it outlasts the process and no restored disk
// can touch it. So a process that has only restarted can prove that its folder is current. After
// a reboot there is no marker, and nothing is proved.
package marker

// Mark is a point in the life of a folder. The zero Mark says nothing.
type Mark struct {
	// Folder is the random number that was drawn when it was formatted.
	Folder uint64
	// Incarnation is the last that voted from it, and LogEnd is how much of its log is durable.
	Incarnation, LogEnd uint64
}

// Marker holds one folder's Mark. It is not safe for concurrent use.
type Marker interface {
	Get() Mark
	Set(Mark) error
}

// Memory is a Marker that ends with the process.
type Memory struct{ mark Mark }

// Get implements Marker.
func (m *Memory) Get() Mark { return m.mark }

// Set implements Marker.
func (m *Memory) Set(mark Mark) error {
	m.mark = mark
	return nil
}

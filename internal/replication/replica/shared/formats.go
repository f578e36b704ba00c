package shared

import "github.com/tallyhouse/tallyhouse/internal/base/format"

// A replica keeps three rules as it goes from one format to the next:
//
//  1. A command is applied under the format that the last barrier before it had in force.
//  2. Nothing of a format reaches the disk before the label says so. An older release
//     therefore refuses a folder by its label alone, and can use any that it does not refuse.
//  3. A replica that learns of a format which its release lacks stops, with its folder still good.

// LearnFormat notes that a format has been chosen, and reports whether the Node can go on.
func (s *State) LearnFormat(f format.Number) (supported bool) {
	if f > s.Formats.Newest {
		s.Trace.Print("lacked the cluster's format")
		s.Stop(s.Formats.Check("the cluster", f))
		return false
	}
	// A blank Node stores nothing, and may be hearing another cluster than it will join.
	if s.Standing != Blank {
		s.Handover.Format.Raise(f)
	}
	return true
}

// labelAndDo does any disk work, once the label has the highest format that the work could hold.
func (s *State) labelAndDo(work func() error) error {
	if s.Label != nil {
		if err := s.Label.Raise(s.Handover.Format.Get()); err != nil {
			return err
		}
		if err := s.Label.WriteNews(); err != nil {
			return err
		}
	}
	return work()
}

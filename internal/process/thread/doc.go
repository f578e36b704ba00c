// Package thread changes how a thread is scheduled: sooner than Go would, later than others, or on a core of its own.
package thread

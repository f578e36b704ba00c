// Package thread changes how a thread is scheduled: sooner than Go would, or later than others.
package thread

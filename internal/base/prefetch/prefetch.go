// Package prefetch asks for memory that will soon be used, and does not wait for it.
//
// A cache miss takes as long as parsing a command does, but a dozen can be under way at once. Asking
// changes nothing, and is harmless for any address, so nil and memory of other threads are allowed.
package prefetch

import (
	"reflect"
	"unsafe"
)

// mostBytes of a slice are asked for. Whoever reads on from there is followed by the processor itself.
const mostBytes = 1 << 10

// Value asks for all that p points at.
func Value[T any](p *T) { Run(uintptr(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Slice asks for the start of s.
func Slice[T any](s []T) {
	Span{uintptr(unsafe.Pointer(unsafe.SliceData(s))), min(uintptr(len(s))*unsafe.Sizeof(s[0]), mostBytes)}.Fetch()
}

// Run asks for all of some bytes, of which there must be one.
func Run(first, bytes uintptr) { lines(first, first+bytes-1) }

// Room is Slice for a buffer that will be filled from its start.
func Room[T any](s []T) { Slice(s[:cap(s)]) }

// Func asks for what a function has captured, such as a method's receiver.
func Func(f func()) { Span{*(*uintptr)(unsafe.Pointer(&f)), 1}.Fetch() }

// Span is where a value lies, for code that does not know its type. It does not keep the value alive.
type Span struct{ start, size uintptr }

// SpanOf returns that of what a pointer points at. For anything else it is empty.
func SpanOf(pointer any) Span {
	v := reflect.ValueOf(pointer)
	if v.Kind() != reflect.Pointer {
		return Span{}
	}
	return Span{v.Pointer(), v.Type().Elem().Size()}
}

// Fetch asks for the span.
func (s Span) Fetch() {
	if s.start != 0 && s.size != 0 {
		lines(s.start, s.start+s.size-1)
	}
}

// Package lua runs Redis's scripts, and assumes that they are hostile.
//
// The parser, the compiler and the virtual machine are gopher-lua's, mended in
// third_party/gopher-lua. That machine can count its instructions, but one instruction may
// join two huge strings, or fill a table up to index 60 million. So everything whose cost
// a script can choose is made to pay, in steps and in bytes, from a [budget]:
//
//   - Before compiling, rewrite.go turns each such operation into a call to one of the
//     counted functions of operators.go.
//   - The library is our own, and each function pays for its work before it does it.
//     It also has Redis's number formats and error texts, which gopher-lua's has not.
//   - Compiling has a budget of its own.
//
// No limit is a clock, so a script that is stopped once is stopped always.
//
// No script can affect another, and that does not rest on the compiler being right:
//
//   - The virtual machine itself refuses every store into the globals and the library.
//   - An interpreter keeps nothing that a run has made.
//   - An [Engine] shares no interpreter between two callers, or two scripts.
package lua

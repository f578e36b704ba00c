// Package resp serves the Redis protocol, RESP2 and RESP3, over a submit.Backend.
// It is the same on a replica and on an edge, but that only an edge serves Cluster mode and Sentinel mode (announce.go).
//
// # The parts of a connection
//
// A conn is its life and its lock. It has a client (who, and what they have chosen), an admission
// (deadlines and overload), an account (memory) and a pipeline. A request is the command
// at hand, on top of a conn, and a reader makes requests of the input.
//
// # The life of a command
//
// A connection's reader takes what has arrived (read.go) and splits it into
// arguments (parse.go). Each command is looked up (commands.go) and either
// answered on the spot, or translated to a command.Command (package syntax), which
// is validated and checked against the user's rights (dispatch.go). It then takes the next slot in the
// connection's pipeline (pipeline.go), which keeps its bytes until it is answered (slots.go). Most go straight
// on from there (send.go). Package order says which must first wait for an earlier command on their key.
// A script that may use keys which it does not name waits for all of them (roaming.go).
// All that one read made ready goes to the backend in one pack.
//
// The backend delivers replies in any order, from a goroutine that serves
// everyone and must not be delayed. So delivery only copies them and wakes the
// connection (write.go), which puts them in their slots, submits what they
// unblocked, and writes every reply whose turn has come.
//
// # Costs
//
// Connections are served on a poll.Loop, which they share with the backend. So a
// lone request costs one read and one write, and wakes no thread. The few
// commands that can take long step aside. Buffers grow with use and are reused,
// so a command allocates nothing. An idle connection has none, and no stack (lend.go).
//
// # Bounds
//
// A connection with too much unanswered or unwritten is not read until it has
// room again, which pushes back on that client alone (memory.go). So is one whose
// long replies would not fit (longreplies.go). A periodic sweep
// takes buffers back from quiet connections and closes those that are
// stuck (sweep.go). The backend is told each command's deadline and age, and
// whether its pipeline is deep. What is too old for its deadline, or for its
// user's overload, is refused as soon as it is parsed (admission.go).
package resp

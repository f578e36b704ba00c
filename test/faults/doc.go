// Package faults checks the promises in docs/internals/promises.md from the outside. It was
// written from the documents, and knows the store only by its command line, its
// sockets, its folders and what the kernel says about its processes.
//
// A round (round.go) founds five replicas and an edge with small bounds, puts
// them under load, and plays scenarios drawn from a seed (scenarios.go). A
// scenario is a few acts (acts.go), such as a kill or a cut link. Four judges
// look on:
//
//   - Every command and reply is recorded, and package check must find one order
//     that explains them all (load.go). The round ends with a crash of every
//     process before the keys are read back, so a lost acknowledgement shows.
//   - From the faults in force, situation.go works out who must answer and who
//     must not. A witness at each process (witness.go) sees whether they do.
//   - A monitor compares checkpoint digests, and measures each folder and each
//     process against its bound (monitor.go).
//   - No process may panic, or end unless it was told to.
//
// Some crashes are aimed at the moment when a replica commits its saved state
// (aim.go). Those also rely on the name of a file and of three functions, and fail if they miss.
//
// A Hostile round (scenarios_hostile.go) has users, and plays its scenarios in a
// full store. Two users send what package hostile makes (siege.go), and a fifth
// judge asks whether a polite tenant is still served (tenant.go). Its load also has
// EXPIRE, DEL and MULTI (errands.go). A round with Scripts sends those as scripts too (scripts.go).
//
// Accounts are metered in every round that has one release and true clocks (accounts.go), and package accountcheck judges them.
//
// A round with Books has clerks, who send what the checker cannot read: scripts, WATCH and
// deadlines (clerks.go), and HTTP, gRPC and the Go client's calls (fronts.go). They judge their
// own replies (books.go). Other scenarios add tenants with shares (scenarios_shares.go), retry
// storms (scenarios_storm.go), a next release (scenarios_upgrade.go), or rot and
// changes of users and certificates (scenarios_upkeep.go). A Large round has the
// default bounds and 20 million keys (large.go).
//
// The seed fixes the scenarios and their victims, but not the scheduling of real
// processes. A failed round therefore keeps its folder: events.log tells what was
// done when, beside each process's log and the records.
//
// FAULTS_BINARY names an executable to test in place of the one built from this
// source, such as one with a planted bug.
package faults

package disk

// The tests are outside this package, since the fake folder imports it.
var WriteSynced = writeSynced

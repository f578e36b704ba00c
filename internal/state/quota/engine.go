package quota

// engine is a store with all that runs commands on it. A machine has one, and so has each draft.
type engine struct {
	*keyspace
	*txn
	*checker
	*evaluator
	*committer
}

// newEngine returns one with no records, in the newest format.
func newEngine(config Config) *engine {
	ks := newKeyspace(config)
	t := newTxn(ks)
	c := newChecker(ks, t)
	e := &evaluator{keyspace: ks, txn: t, checker: c}
	return &engine{keyspace: ks, txn: t, checker: c, evaluator: e, committer: &committer{keyspace: ks, txn: t, evaluator: e}}
}

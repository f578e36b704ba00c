package quota

// checker runs the commands that ask for quota: checks, holds and spends.
type checker struct {
	*keyspace
	*txn

	// The working space of the command in hand.
	checks    *checks
	jointHold *jointHold
}

// newChecker takes the command in hand from t.
func newChecker(ks *keyspace, t *txn) *checker { return &checker{keyspace: ks, txn: t} }

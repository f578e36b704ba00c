package eval

import (
	"github.com/tallyhouse/tallyhouse/internal/state/quota/capacity"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/money"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/store"
	"github.com/tallyhouse/tallyhouse/internal/state/quota/txn"
)

// Engine is a store with all that runs commands on it. A machine has one, and so has each draft.
type Engine struct {
	Store     *store.Store
	Txn       *txn.Txn
	Checker   *money.Checker
	Evaluator *Evaluator
	Committer *Committer
}

// NewEngine returns one with no records, in the newest format.
func NewEngine(config capacity.Config) *Engine {
	ks := store.New(config)
	t := txn.New(ks)
	c := money.NewChecker(ks, t)
	e := &Evaluator{store: ks, txn: t, checker: c}
	return &Engine{Store: ks, Txn: t, Checker: c, Evaluator: e, Committer: &Committer{store: ks, txn: t, evaluator: e}}
}

// Package embedding has a type that gets methods from another.
package embedding

type inner struct{}

func (inner) First() {}

func (*inner) second() {}

type Outer struct{ inner }

func (o *Outer) Third() { o.second() }

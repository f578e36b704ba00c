// Package money runs the commands that ask for quota. Each kind of check means one thing, in package meter, whatever it is a part of:
//
//	check.go   a check that stands alone
//	group.go   checks that are granted together or not at all
//	all.go     TH.ALL and TH.SPEND, on a group
//	joint.go   TH.HOLD and TH.CLOSE, on a group
//	hold.go    TH.RESERVE and TH.SETTLE
//	spend.go   how a SPEND divides its amount, under plans.go and with books.go
package money

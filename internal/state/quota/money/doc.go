// Package money runs the commands that ask for quota: single checks, TH.ALL, holds, joint holds and spends under plans.
package money

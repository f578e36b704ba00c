// Package eval gives every command its meaning. It passes those that ask for quota to package money, and has
// Redis's commands, ids, plans, and the commits of scripts ([Committer]).
package eval

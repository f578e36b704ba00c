// Package draft gives a script a private copy of a few records. Its commands run there as they do anywhere, and end as one commit.
package draft

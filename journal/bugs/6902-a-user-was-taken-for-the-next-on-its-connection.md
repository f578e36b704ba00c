# A user was taken for the next on its connection

**How it showed.** A connection pipelines a `GET` of a long string, an `AUTH` as another user, and one more command. From then on the first user's writes, on all its connections to that edge, went in the second user's sessions, and took its room. No answer was wrong.

**The cause.** A long reply makes its user a guest, with sessions of its own. The edge took that user's name from the connection when the reply came. Version 0.3 does the same.

**The mend.** What a user has in flight bears its name, and the edge goes by that.

**Tests.** `session.TestAUserIsNotTakenForTheNextOnItsConnection`, which failed before.

**Who found it.** A new reader of `guests.go`.

# 311. Readers behind an edge shared an interpreter

**How it showed.** By reading: [entry 146](146-a-reader-replaced-redis-call.md) left two users one interpreter, if they ran one script through an edge that could not name them. We know of no harm that this allowed, since the library is read-only.

**The cause.** A replica knew a caller by its connection's user and the call's owner. An edge that is no admin may not act for a reader, so the owner became the edge's. And an owner has 20 bits, so among 1,200 users two are likely to have one.

**The mend.** A call carries a trail of 64 bits. Each process that restricts the call hashes its client's name into that, so no client can choose the result. The trail grants nothing, and only picks the interpreter. Admins of every key leave none, and are still told apart by their owners.

**The test.** `script.TestEachUserBehindAnEdgeIsACallerOfItsOwn`, and `quota.TestACallIsTheSameWhateverRightsItCarries`.

**The cost.** A call is 8 bytes longer, and takes one more short hash in each process. Calls are never logged. The speed was not measured.

# 641. A flood of questions about scripts got scans refused

**How it showed.** A reader opened 48 native connections to an edge, and asked for scripts or loaded them. A fifth of another user's `DBSIZE`
got `TRYAGAIN`, and up to half of its calls of loaded scripts got `NOSCRIPT`.

**The cause.** A replica takes 16 such questions at once from a connection. An edge made its RESP clients take turns, but passed its native clients' straight on.

**The mend.** The library runs four errands at once, and users take turns. Under the same floods none of 1,956 commands failed.

**The test.** `edge.TestAFloodOfQuestionsAboutScriptsGetsNoCountRefused`, with a planted bug in `library.patch`.

**The cost.** An edge has at most four loads or searches on their way. Speed was not measured.

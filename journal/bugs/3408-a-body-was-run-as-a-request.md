# 3408. A body was run as the next request

**Found by** an independent check of the guards.

**How it showed.** After both `Transfer-Encoding` and `Content-Length`, or `Transfer-Encoding` in HTTP/1.0, the connection stayed open, and what a proxy could take for a body ran as a request.

**The cause.** `net/http`'s parser obeys one field and deletes the other, so `checkHead` never saw both.

**The mend.** The head's bytes are scanned for the two names as they pass, in 18 bytes of state. Such a request gets 400, and its connection is closed. To keep a copy of the head would have doubled what a slow stranger can make us hold.

**The test** is `httpd.TestARequestWhoseEndIsInDoubtIsRefusedWithAllBehindIt`. It replaces one row of `TestItAnswersAsTheStandardServerDoes`, since the standard server serves such a request.

**The cost** is one more pass over each head, which is not measured.

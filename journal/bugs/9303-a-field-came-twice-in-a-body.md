# A field that came twice in a body charged another amount

**Who found it.** An independent check that followed up other checks' leads.

**How it showed.** `POST /v1/debit` with `"n":30,"n":0` answered 200 and charged nothing. A second `key` charged another customer. So did `spend`, `all` and `close`.

**The cause.** The parser kept the last value. Only the endpoints of accounts asked for a stricter one, and that did not look into lists of checks.

**The mend.** There is one parser, and it refuses a name that comes twice in any object, however it is spelt. The stricter one is gone.

**The cost.** One more look into a map for each field.

**Tests.** `web.TestNoRequestTakesAFieldTwice`. The fuzz test of the parser required that it agree with `encoding/json` on such bodies. It now requires that exactly those are refused.

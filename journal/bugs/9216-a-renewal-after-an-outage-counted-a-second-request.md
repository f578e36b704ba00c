# A renewal after an outage counted a second request

**Found by** an independent check of the clients.

**How it showed.** One call whose hold had lapsed used up `requests/day 2`.

**Cause.** A renewal was a plain `TH.BEGIN`, which opens a lapsed call anew.

**Mend.** A renewal says `AGAIN`, which holds and counts no request.

**Cost.** It needs format 11.

**Tests.** In `packages.TestEveryClient`: "a renewal after a lapse counts no request".

# 5104: One key's books could not be read or purged alone

**How it showed.** `TH.INSPECT` said `none` for a customer with use and an open hold. Reading one customer took 977 requests among a million, and purging `customer:7` erased `customer:70`.

**Mend.** `TH.INSPECT` shows the periods, and `EXACT` is a front end's way of sending it. So the read is routed, authorised and ordered as any other, and no frame changes.
An exact listing would have needed a new frame and its own routing, and a new op a refusal in format 9. In place of that, a counter or a missing key always has `periods` in format 10, so a reply without them is never taken for empty books.

The periods and what is held of the plan go by the key's last write or the agreed clock, and not by the read's stamp. A read that saw a lapse by its stamp would have to record that
on the key, and a key with only books has no record to put it in. So a lapse or the end of a period shows up to a barrier late.

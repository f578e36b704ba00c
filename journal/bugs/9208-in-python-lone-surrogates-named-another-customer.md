# In Python, lone surrogates named another customer

**Found by** an independent check of the clients.

**How it showed.** `"caf\udcc3\udca9"`, which `json.loads` can give, was sent as the bytes of `café`, who paid.

**Cause.** Names are encoded with `surrogateescape`, so that those of a listing can be sent back. That is not one to one.

**Mend.** A name must decode to itself. Those from a listing do.

**Cost.** None.

**Tests.** In `packages.TestEveryClient`: "lone surrogates name no other level".

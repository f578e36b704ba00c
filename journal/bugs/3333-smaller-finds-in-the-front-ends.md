# 3333. Four smaller finds in the front ends

**Found by** independent checks of the front ends and of the admitted cases.

| how it showed | the cause | the mend | the test |
|---|---|---|---|
| Once a look had refused a request, a limit that also lacked room had the status `OK`, so `RateLimit-Reset` could be too short. | Its hits were set to 0. | It looks whether its hits would fit. | the end of `envoy/testdata/all_or_nothing` |
| The gate's `header=Host` always got 400. | The parser moves that header. | The gate puts it back. | `TestTheGateTakesAKeyFromTheHost` |
| HTTP/1.1 without `Host` was served, and passed for a local host. | `net/http` leaves that check to its server. | It gets 400. | `TestHTTP11NeedsAHost` |
| `"acme:, globex:"` was one prefix, which covered no key, and nothing said so. | A key may hold commas and spaces. | It still is one, but the log names it. | `TestAPrefixThatLooksLikeAListGetsAWarning` |

**The cost.** A health check that speaks HTTP/1.1 must send `Host`.

**One find is not mended.** A prefix in `--together` that lies inside an Envoy domain has its own slot, so a request with all-or-nothing limits inside and outside it is always refused. No command spans two slots, and to charge them one by one could charge a refused request.

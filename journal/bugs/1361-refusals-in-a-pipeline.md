# 1361. Refusals in a pipeline

**How it showed.** A client that sends no greeting, and resends a pipeline whose first reply is `TRYAGAIN`, as go-redis 8 does, was charged twice for the
commands behind the refused one. Version 0.1 guarded only go-redis 9 and redis-py, which it knew by their greetings.

**Two rules are known.** go-redis resends if the *first* reply begins with `TRYAGAIN `, `LOADING ` or `CLUSTERDOWN `. redis-py resends if *any* reply's first word is `LOADING`.

| option | |
|---|---|
| Refuse the rest of the pipeline too | They are in flight on other keys by then. To wait for the first reply costs every pipeline a round trip. |
| Hold a refusal back until all are known, and keep the prefix if none ran | A deep pipeline's replies would wait without bound, and its end is not known. |
| A colon only on the first reply | Guards one rule, and not a client that looks at every reply. |
| **A colon on every refusal in a pipeline** | Chosen. It is what go-redis 9 already got. A parser that splits at the space must allow for it: our load generator and two judges did not. |

**`LOADING` for a lone command.** redis-py writes a pipeline of over 6,000 bytes in pieces, and a piece can look like a lone command. Version 0.1 gave it `TRYAGAIN`, but for
a connection's first command, after which it hung up. To do that to every client would turn a replica's start into a storm of new connections. So a lone command always gets
`TRYAGAIN LOADING ..`. go-redis still retries that, and redis-py no longer retries its first command by itself.

**A flaw found on the way.** The old test for "in a pipeline" was that something was still unanswered. After `INFO`, which waits for all before it, nothing is. Commands are now counted
until the input is empty and all is answered.

**What no server can do.** If a pipeline's first command arrives alone, and is refused before the next byte comes, it is a lone command for all that we can see. Only hanging up after every
refusal would close that gap, and that feeds an overload. go-redis cuts a pipeline only where its buffer is full, so the first command would have to end exactly there.

**django-redis** is still known by the hash of its script. That is another fault, an overwrite and not a resend, and no prefix that suits other clients prevents it.

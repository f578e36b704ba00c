# 6501. The edge keeps a connection's whole order

**Problem.** A connection had two ways to keep its order on a key: [chains](1641-order-without-round-trips.md), and the gate. It could change only while nothing was unanswered. Any refusal broke a chain, and the front end then drained the connection, and sent the rest through the gate for 8,192 commands. So the front end kept a ticket, and the edge a record and a list of predecessors, for every command. On `metered` at 60,000 a second through one edge, 99% of the commands were chained, though only 18% had a predecessor.

| option | verdict |
|---|---|
| A stream of packs runs strictly in order, and a gap waits in the replica | Not built. One refused or slow command holds up every connection and tenant of the edge, all of an edge's commands conflict, so none goes fast, and it needs a new format beside the old one. |
| Keep to one lane, and start each hedge from the oldest unanswered pack | Not built. `spec/packs.pml` refutes it: as `COPY_NAMES_NONE`, a refused command runs after its follower; as `FOLLOWS_BARE_READ`, a read's second copy sees the write behind it. |
| Chain every command always, and let the front end send broken ones again | Not built. Every read would take room in a session, and the front end would still drain, and keep every command's bytes. |
| One table for the whole edge, from a hash of connection and key to a number | Not built. A false match would make one tenant wait for another's script, and one stuck command would keep the table from being trimmed. |
| **Each connection has a line. Only a command with a predecessor is chained, and the edge mends breaks** | Chosen. |

The bytes on the wire are format 9's, so there is one path for old and new replicas.

- A plain numbered write can be named too, so the first command on a key can use a runner. We first sent every write without predecessors in that form. But a replica that is nearly full sets writes aside to look their keys up, and keeps followers back only behind chained ones: all 80 followers of a long test broke. So a write in a line is chained unless it may need a runner.
- A connection's only command gets no place until a second comes. Lone requests hash no key.
- A read gets a number only for ten seconds after a conflict on its connection. The first follower of a bare read pays one round trip.
- The front end's gate stays for calls, which it joins into transactions, and for connections straight to a replica. It no longer changes ways, and the edge would be right without it.

## What mending needed

Each of these was found on paper, and has a test and a planted bug.

- **A wave that never ends.** If new commands go behind a copy that is bound to come back, they come back too, and so do theirs. A connection that keeps sending would send everything twice for ever. So no new follower leaves while a refused one is unanswered.
- **Squares.** With 400 commands on one key, of which every other is refused, each round sends all the rest again. So a line may send only two such copies for each command.
- **A refusal out of turn.** The third command names only the second. If that is refused while the first is out, the third could pass the first. So a refusal waits for the answers before it.
- **A read is no exception.** A numbered read in doubt must be withdrawn before it gets another number. Its old copy could still run, and let its follower run, and the new one would then see that.

## The checks

| | |
|---|---|
| `spec/packs.pml` | Holds for three commands with two extra copies (7,549,262 states), and in six smaller shapes. All ten weakened rules are refuted. The model was written just after the code, from the same rules, and found nothing in it. |
| `TestOrderAndAnswersHoldWhateverBecomesOfEachCopy` | The real client against any fate for each copy, with calls, several keys, runners and tenants. 4,000 seeds passed once; 150 are kept. |
| The simulator | Three of four connections through an edge now leave all their order to it, calls too. Three planted bugs of order were caught by seeds 1, 8 and 64. |

**What stands in the way now.** A command that must wait holds back its whole connection, and not only its key. A pipeline on one key that needs a runner takes a round trip for each command, unless the front end joins them.

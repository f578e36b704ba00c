# A shorter manual

The users' pages had 72,000 words, and the goal was 35,000 with no true fact lost. This is about those on operating, moving and limits, which had 43,300 and now have 27,700.

The guess was that most of the excess was repetition. It was not: the pages were already dense, and nearly every sentence had a fact of its own. So there were three ways to shorten them.

| option | what it gave | verdict |
|---|---|---|
| Pack the sentences. | Not tried. Earlier packing is what made them hard to read. | No. |
| Say each thing once, and leave to an error or to `--help` what it already says. | 8,300 words. The flags' page alone repeated the lines for logging in at every tool. | Done. |
| Move the exact rules, which no operator acts on, to the internals. | 7,300 words. They are still kept, and linked from where the question arises. | Done. |

Halving would have meant dropping steps for rare recoveries, or the generated flags and metrics. Those are what somebody needs at the worst moment, so they stay.

The runbook kept one section for each cause, and not one for each alert, since several alerts share their steps. Each section names its alerts, and says how to know that the remedy has worked.
Four alerts had no entry at all. A test now requires that every alert links to a page that names it.

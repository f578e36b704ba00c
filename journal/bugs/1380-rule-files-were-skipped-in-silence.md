# 1380. Rule files were skipped in silence

**How it showed.** Under a limit of 2, five requests of five were admitted in a domain whose file was `teams/search.yaml`, or `billing` with no ending. envoyproxy/ratelimit loads both.
A blank `requests_per_unit` was taken for 0, and refused everybody.

**The cause.** We read one folder, and only `*.yaml` and `*.yml`. A blank field counted as a missing one, and a missing count as 0.

**The options.**

| | why not |
|---|---|
| Load every file, as it does | A folder with a README or an editor's backup loaded in 0.1, and would stop the edge. |
| Load other endings only if they parse | One typing mistake in such a file would lift its domain's limits at the next reload. |
| Load all but a short list, and name each file on it | Chosen. Whatever mentions `domain` or `descriptors` must be valid. |

A ConfigMap has each file three times: behind its own name, behind `..data`, and in a dated folder. We follow the first, which also reaches subfolders. Real paths are remembered, which ends loops.

Fields got the same rule. What envoyproxy/ratelimit loads but has no effect, or a surprising one, loads with a warning. Only a blank count is refused, since nobody means it.

**Files as people save them.** Of 32 variants of a sample, 21 read alike (line endings, byte order marks and so on). Seven were refused, and three of those did not name the cause: a tab, a no-break space and a Markdown fence. They do now.
Four changed a name itself (`Shop` for `shop`, a decomposed accent). Names are matched byte for byte, so that is right, but a call for a domain without rules is now logged.

**The tests.** `rules.TestEveryFileIsLoadedOrNamed`, `TestAMistakeIsRefusedWhateverItsFileIsCalled`, `TestAConfigMapIsLoadedOnceAndFollowed` and `TestWhatHasNoEffectOrIsGuessedGetsAWarning`.

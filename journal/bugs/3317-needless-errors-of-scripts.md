# 3317. Needless errors of scripts

**Who found them.** An independent check of Redis's clients.

| how it showed | the cause | the mend | the test |
|---|---|---|---|
| `TH.SPEND .. THEN` with an undeclared key always failed. | Reading the source saw only a spend's first key, so the script was not taken to roam. | It reads every source, also inside `TH.ALL`. Any word that it cannot know makes the script roam. | `script.TestNoScriptHidesThatItRoams` |
| A script that used three undeclared keys was refused for using over 256. | Keys that a trial run had guessed were never dropped. | They are dropped once, when a key that is really used finds no room. | `resp.TestGuessedKeysMakeRoomForOneThatIsUsed` |
| With groups, a pipelined script got `CROSSSLOT` for a key that it never used. | Its first wanted key was taken for certain, though the script before it had run on an empty store. | All that a later command wants is a guess, and is kept only within its own slot. | `resp.TestAGuessOfAnotherSlotFailsNoScript` |

Capping the guesses at half of the limit was rejected: a script that does use 256 keys would then need over a hundred rounds.

**The cost.** A script that passes a spend's options in `ARGV` now roams, and so is kept in order with all of its connection.

## Six short logs

A script that added to six logs failed for good at about 240 entries each. A collection under 12 KiB is written whole, and six of those do not fit in a commit.
Now one that grows past a page gets its pages as soon as whole values take half of the commit. Lowering the 12 KiB for all was rejected, since pages take more room.
Logs that are jammed already must be trimmed once. The test is `script.TestSixLogsThatGrowTogetherReachTheirLimit`.

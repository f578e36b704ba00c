# 1791. Three stories that had gone blind

After the main path was rebuilt, three planted bugs still applied to the code and were no longer caught. All three rules still hold, and no bug was dropped.

| planted bug | why it survived | now |
|---|---|---|
| an id that conflicts with nothing | It was planted in `Touches`, and the protocol now takes a command's keys from its decoded parts. | It is planted there, and the same story catches it. Sessions and access rules still use `Touches`, so that has a bug of its own. |
| an install committed before its restatement | The story needs the last restatement to be a quarter of the log old. That comes and goes with the length of the history: 40, 50, 110 and 120 commands catch the bug, and 60 to 100 do not. The story had 60. | A test tells it with every tenth length from 30 to 120, which is more than one such period. |
| a rotten checkpoint tried for ever | The transfer reached the newest checkpoint in spite of the rot. No command lay between the other donor's last write and that checkpoint. | Ten commands do. With 1, 3 or 10, after each of three lengths of history, the bug is caught. |

Picking a new length for the second story would have been less work, and the next change to the size of a record would have blinded it again.

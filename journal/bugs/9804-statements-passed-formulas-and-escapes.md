# Statements passed formulas and a terminal's escapes

**Found by** an independent check of the guards.

**How it showed.** A spender made customers named `..;=1+1;`, or with tabs or an escape in them. `accounts statements` wrote them bare, so a spreadsheet that splits at semicolons or tabs got a formula. `TRUE` and `1-Jan` got no apostrophe.

**The cause.** Only the start of a name was looked at.

**The mend.** Such a name is percent-encoded behind `'%`, with which no other cell begins, so it can be decoded. Quoting the cell was not enough: to a reader that splits at semicolons, a quote in the middle of a line is ordinary text.

`export` still writes keys exactly as they are. It is read by programs, and promises nothing about spreadsheets.

**The test** is `TestANameStaysTextInASpreadsheet`.

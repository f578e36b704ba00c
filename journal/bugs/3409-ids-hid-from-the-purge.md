# 3409. Ids hid from the purge

**Who found it.** An independent check of the guards.

**How it showed.** A spender began its ids with the mark of another database. They filled its share, and `TH.PURGE IDS` of its prefix found none.

**The cause.** Rights and shares look past that mark, and the listing of ids did not.

**The mend.** The listing does too. Refusing such ids would have left those that exist for up to a week.

**The test.** `resp.TestAPrefixFindsEveryIdThatItsSpenderMayName`.

**The cost.** None.

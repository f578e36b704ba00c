# 3318. An edge refused a reader's look

**Who found it.** An independent check of the guards.

**How it showed.** A Go client with the role `read` got `NOPERM` for a `Spend` of 0, through an edge whose user is a spender.

**The cause.** The look travels as a numbered write in the reader's session, and a spender could number only for users who may write.

**The mend.** It may also do so for a reader whose rights it has, if the command needs only the right to read. Sending the look as a read would have needed a format, and would not help the clients that are compiled already.

**The test.** `auth.TestASessionIsForItsOwnerAndThoseWithAllItsRights`.

**The cost.** Such a spender can use up that reader's room for sessions, as it can another spender's.

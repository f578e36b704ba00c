# The same billing day gave a second allowance

**Found by** an independent check that used accounts as a provider would.

**How it showed.** A renewal's webhook set `from` to the start of the new month of the subscription. The customer then spent 10,000 of an allowance of 5,000, and one of its four statements was used up.

**The cause.** Any other number for `from` started a period, though the periods turned at the same moments as before.

**The mend,** in format 11. Schedules are compared by their turns: by the day of the month and the time of day, or by `from` modulo `every`.

**What is left.** A `from` that is a few seconds off is another schedule, and so is 28 February for a customer who is billed on the 31st. The store cannot tell those from a wish to move the day.

**The test** is the story `periods`. The model compares thirteen turns of the two calendars, and shares no arithmetic with the store.

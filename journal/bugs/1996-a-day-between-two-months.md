# 1996: A day between two months

## The problem

A spender had a monthly plan of 1,000, calendars from the 9th and the 10th, and a daily plan. It spent 1,000 on the 8th. On the 9th the calendar from the 10th rightly refused it.
But after 1 under the daily plan, it gave 999, and would renew the next day. The books carried over only the last period, which was now the day. With a calendar for each day, that nearly doubles every month.

## The options

| option | |
|---|---|
| Sum the closed periods that the new one reaches into | Three days push the month out of the books. |
| Carry a short period's use into the next | A customer who moves from a daily plan would get less than a new one. |
| **Remember the last period before a move to shorter ones** | Chosen. It takes one byte in books that have had no such move. |

We first remembered only the slowest. Then for a month after a monthly period, a day still hid one weekly calendar from another. So a second place stands for all later moves, with the most that any of them drew.

## What held

On five replicas with TLS, about 70 other tries as a spender gave nothing: plans that were not listed behind `THEN`, in transactions and in scripts, keys and ids that it owned, and every way to set a balance under a hold.
Through 52 jumps of one to five clocks, by up to 800 hours either way, 455 periods had no overlap and none passed its allowance.

# Both clients went back in time after an undeletion, and Java after a label

## How it showed

Two independent tests of the clients let a client reach only a member that had been cut off. It showed `seq` 0 after confirming 1, if the board had been deleted and brought back in between. Java also showed a label that it had replaced, and a board that it had deleted.

## Cause

Both clients forgot a deleted board, which dated from when a deletion erased it. And all that they remembered was a `seq`, which labels and deletions do not change. The feed, searches and tables were not noted at all.

## Fix

A deletion keeps the mark. `Shown` in Java and `Seen.onShown` in TypeScript note [the rest](../decisions/one-path-for-all-requests.md#what-was-shown), and an answer that may lack it is replaced by a default read. A TypeScript client can also edit a board again once it has undeleted it.

## Test

`NeverOlderTest`, and `every-method.test.ts`.

## Cost

After such a change or a table, the first read needs the board's majority.

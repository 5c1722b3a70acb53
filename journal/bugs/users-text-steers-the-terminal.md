# A call's id steered the operator's terminal

## How it showed

An id with escape sequences made a failed `undo` look like a success. `watch`, `read` and `changes` printed C1 controls.

Found by an independent test of rights and quotas.

## Cause

Tables and previews filtered their text, and each other place that prints had to remember to.

## Fix

One filter lies under both standard streams of every command (`Terminal`). It uses JSON's escapes, so JSON output means the same. A CSV file that does not go to a terminal bypasses it.

## Test

`TerminalTest`.

# A board's affinity forged rows in the list of boards

## How it showed

An independent test of bad input made a board whose affinity had a line break and an escape code. `tessera board list` showed a row for a board that does not exist, and hid the rest.

## Cause

Two commands cleaned users' text, each in its own way, and the third did not.

## Fix

`TextTable` replaces control characters in every cell, and the two commands' own rules are gone.

## Test

`TextTableTest`.

## Cost

None. `--json` still has the exact text.

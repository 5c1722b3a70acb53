# Commands printed and took the wrong characters without a UTF-8 locale

## How it showed

With no `LANG`, `salvage` printed the berths `Kaj Å` and `Kaj Ö` both as `Kaj ?`, and `board create --init` made a board with other names than asked. Both
exited with 0.

Found by the review of `c04ea8f6`.

## Cause

The JVM encodes its output, and decodes its arguments, by the locale.

## Fix

All commands print UTF-8. An argument that the locale could not decode is refused, with advice.

## Test

`CommandOutputTest`.

## Cost

None.

## The attempt to break it

The change was reviewed by reading only, and no other route was found.

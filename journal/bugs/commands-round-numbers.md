# Two commands changed the numbers in users' JSON

## How it showed

A tester ran `board create --app json --init '{"b":1e400}'`, and the board had the string "Infinity". `board watch` read events in the same way.

## Cause

Both parsed fractions as `double`s, and wrote them again.

## Fix

`ExactJson` keeps the text of a number that a `double` would change. Sending all of `--init` unchanged would be simpler, but a creation is recognized by the digest of those bytes, so a repeated script would have met a conflict after the upgrade.

## Test

`ExactJsonTest`.

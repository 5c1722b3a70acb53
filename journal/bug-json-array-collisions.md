# Two different JSON arrays can be made to have one hash (open)

## How it showed

Two arrays of 4,096 zeros and ones with the same 128-bit hash are found in milliseconds, although the API says that different states have different hashes. No
collision by chance is known, and no harm to data: the hash only detects faulty copies.

## Cause

An array's hash is a pair of polynomials with the same public base and the same 61-bit prime, so a difference that cancels in one half cancels in the other.

## Fix

None yet. A second base would make this search take far longer, but would still be no defence against forgery. Any change alters the hash of every document with
an array, which is in checkpoints, in histories, in backups and in every client's code. It needs a second version of the `json` app beside the first.

## Test

`JsonAppTest.arraysThatAreMadeToCollideHaveDifferentHashes` is expected to fail.

## Cost

None.

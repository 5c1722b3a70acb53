# A backup saved two boards under one name

## How it showed

A kept copy was restored as a board, and its old server was then adopted. The next backup had both under one name, and its restore dropped one.

Found by an independent test of the operator's commands, on real servers, before any release had it.

## Cause

A kept copy's name was changed without a look at the other boards.

## Fix

The manifest gives each kept copy a name that no board has or had. It does so also when it is read, which mends the files that exist.

## Cost

None was found.

## Test

`BackupManifestTest`.

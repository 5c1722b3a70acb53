# A `--create` token filled three disks with audit records

## How it showed

282,200 malformed requests to make a board left 415 MiB of records on each of three servers in 30 s. Nothing deletes them.

Found by the review of `c04ea8f6`.

## Cause

Every administrative request wrote two entries, with no limit.

## Fix

`RecordRations` charges each subject that is not an admin for its records, and refunds those of actions that succeed. A subject may spend 4 MiB on a server, and regains 1 MiB an hour. Beyond that its requests are refused before anything is written, so no action goes unrecorded.

## Test

`ReplicatedAuditLogTest.aNarrowTokensRequestsThatChangeNothingAreRationed`.

## Cost

A job with such a token that repeats over 10,000 requests for boards that exist is slowed to about 2,600 an hour on each server.

## What is left

Such a token can still cause 24 MiB a day on each server, under its own name, until it expires. A restart renews the ration.

## The attempt to break it

By reading only. A PUT of a board that exists counts against the ration, so a program without an admin's token that repeats it some 10,000 times is slowed to about 2,500 an hour on each server.

# Foreign and freed segments joined the log at the next start

## How it showed

An independent test of [the segments' second names](text-log-jobs-destroy-the-log.md) found four cases on real servers.

- Another server's segments were unpacked into each running server's folder. The servers went on, but none started again: "the data directory mixes segments of different logs". A copy of a server's own files brought back segments that it had freed.
- A server was rolled back to `4ee577bd`, lost its `*.log`, and began a new log. After the next upgrade it refused to start in the same way.
- A job replaced each `*.log` of the stopped servers by its last lines. They set the whole segments aside, opened the remains, and had no boards.
- `verify --data` said that a folder without its `*.log` had no log, although a start found every edit. `salvage` reads a folder in the same way.

## Cause

A start took every `*.segment` without a first name for its own, and every first name that was not empty for the segment. A running server set aside only foreign `*.log`, and only while it mended a file of its own, so it also missed those that arrived a moment later. The tools knew only first names.

## Fix

Each check of a running server looks for foreign files under both names. A start uses no second name if a written segment lacks its own, because a release without second names has then written the log since. It prefers the second name to a shorter file under the first. The tools follow the same rule (`SecondNames.segmentsIn`).

## Cost

Each of the five checks in a second lists the folder twice, off the path of an edit.

## What is left

A copy of another server's whole folder also replaces the file `owner`, which is not put back. The next start says that the folder belongs to that server.

## Test

`SecondNamesTest`.

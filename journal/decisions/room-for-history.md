# A full disk stops edits, and cuts no history

**Decision:** without `--history-share`, no edit leaves a history before it has expired. A board takes edits only while a majority of its members has room. A full member goes on working.

## The problem

A history was cut at half of the disk. All replicas cut alike, so confirmed edits were gone for good, and nothing said so.

## The options

The remedies for a full disk are a lower retention and a purge. Each is a message in the board's own order, and a replica lets edits expire only while it is up to date. That decided between the options, which were weighed by reasoning. Only the last was built.

| Option | Verdict |
| --- | --- |
| Let the disk fill. | The log then takes no message, so no retention can be lowered. A pack cannot be rewritten either. |
| Hold the log back at a limit, as when the history cannot be written. | The same, but for the packs. A full member falls behind, so that even its old edits never expire. |
| Refuse edits while any member is full, as for memory. | One small disk, or another program's file, would stop all boards of that server. |
| Refuse edits at a first limit, and hold the log back at a second. | A server's other boards push it to the second limit. In a fleet that fills evenly, many boards end with a majority there. |
| **Refuse edits unless a majority has room, and let a full member leave new edits to that majority.** | Chosen. Every member stays at work, and hears of the remedy. |

## How it works

The archives of a server are **full** when under an eighth of the disk is free, or under 2 GiB, unless they are tiny. The heartbeats say so, in a bit that earlier builds ignore. `HistoryRoom` refuses edits, votes and uploads, and lets all other messages pass.

A full member goes on writing until half of that reserve is used. So when all disks fill together, each has every edit. Beyond that it leaves an edit out only while a majority is at work and has room. It then lacks that edit like any other, holds leavers, and copies it later.

A full archive is surveyed every few seconds, and rewrites every pack that has anything to free. A change of a retention starts a survey in any case.

A stream proved the age of its edits by a mark every sixteenth of its retention. With a retention of a year, a lower one would have freed nothing for days. It now makes a mark at least every six hours, and thins out the old ones.

## What it costs

- A cluster whose disks fill refuses edits, where it used to go on. `status` and an alert warn from three quarters of the room on.
- While one member is full, new edits are in one history fewer.
- A disk quota is invisible, so the server finds it only when writes fail.

## With a share

The operator has chosen to lose history, so `status` lists the edits that every member has cut, and a 410 says that they were lost. Each server reports the cuts of its first 32 boards in each lane, so that a survey stays small. A deleted board is exempt, since it must come back unchanged and is purged within its retention.

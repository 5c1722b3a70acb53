# Which cluster serves after a restore

## The problem

The old cluster's servers took a restored cluster for their successor if it had their seeds' names and addresses. That guess was wrong in both directions. A trial restore on drained seeds fenced the live cluster, and a real restore at other addresses was never met, so both confirmed edits for good. Each had a test that was expected to fail.

## The options

These were weighed by reasoning, and only the chosen ones were built.

| question | chosen | also considered |
| --- | --- | --- |
| What proves a succession | The operator's `--replace`, which the directory records. | Names and addresses, which a trial has too. |
| Who asks whether the old servers run | A new server, by the sessionless call with which two directories meet. | The command, over HTTP. It would send an admin's token to addresses that may be years old. A greeting from an empty server, which the old cluster could answer by inviting it. |
| Who gives way without `--replace` | The restored cluster, if the old directory works. Otherwise the old servers, until it does. | Neither, which leaves two that serve. Always the restored one, which lets one stray server stop a fleet. |
| Where the addresses are kept | Beside the directory's boards. | In its header, which is hashed at each change and sent with each excerpt. |

A member of a directory normally binds it to its own fence. Here that would have let a trial fence a cluster that merely starts one server at a time, so a fence that rests on the directory's silence ends with that silence.

Two restores of one file are each other's source in neither direction. The one that was founded later counts as the successor. A wrong clock can then fence the wrong one, which costs no data.

## What it costs

A restored cluster at new addresses makes up to four calls a second for good. A real restore without `--replace` is fenced if the old cluster returns whole, until the command is repeated with the flag.

## What is left

Both sides confirm edits during a partition, and until the next call gets through. The old majority sees an ordinary partition, in which it must go on, so this is [an assumption](../../docs/promises.md#operators). `HealedPartitionTest` and `SuccessionTest` bound it at ten seconds for a small fleet, and find both sides' edits readable. A lone survivor of a thousand servers may wait four minutes for its call.

# Disk format 8 is no longer read

At first format 9 was refused too, as the rest of this entry describes. That deleted no rule, since each of its rules also serves format 7 or 10, and it added a special case for backups.
It also broke the case that takes a backup of a format 9 cluster, upgrades it and rolls it back. So format 9 opens again, at the price of one comparison.

## The problem

Formats 8 and 9 were written only by builds between two releases. Their replay rules had to be kept right for data that no user has, and names such as `Format8Hash` hid that most of that code serves the released formats 6 and 7.
Two short constructors also defaulted to their rules, so two safety tests in `StateMachineTest` and the fuzzer's sample decisions tested rules that no server logs.

## The decision

A log's batch, a checkpoint or a server's identity of format 8 or 9 stops the server with one line, as a later format does. A backup's header may say 9, since releases write that, but not 8.

The guess was that much code would go. Little did, since format 10 still writes most of what 8 and 9 introduced, and formats 6 and 7 need the rules that those replaced.

| What | What became of it |
| --- | --- |
| `Format8Versions`, the renewal of versions at a loss | Deleted. A board refuses a view of format 8 at which it would have to renew versions. |
| `Format8Hash`, `Decide.OF_FORMAT_9` | They serve formats 6 and 7, and are now named for 7. |
| The mark 9 in `Timestamps` | Formats 10 and 11 write it. It is `PRESENT_FORMAT`, and the short constructor's default. |
| The mark of a format 8 view | It is still decoded. Refusing it in `View.read` was rejected, since that also reads packets, and a packet must never stop a server. |
| The directory's `EndRestore`, and a `Delete` or `Reinstate` without its later fields | Kept, about ten lines. A format 10 server may have copied such an entry into a batch of its own format. Without the rule it would be misread, and a refusal would take more code than the rule. |

# Two members restart together beside a dead third

**Decision:** a restarted process whose boot mark proves its disk uses that proof as soon as the directory, asked after this start, lists the same era. The directory's own members use theirs after 10 s, unless they have been fenced by then.

**Revised:** the 10 s [booked a berth twice](../bugs/lost-directory-trusts-itself.md), and are gone. The directory's members wait for `vouch`.

## The problem

[An heir waited for a proven peer](restart-beside-a-dead-server.md#choices-within-the-design). So if a service manager restarted both living members of a board at once, the board waited for `vouch`, although both disks were provably current (`ConnectedMajorityTest.twoOfThreeGoOnAfterTheyRestartTogether`).

## The options

The wait never protected a disk. It kept out servers that had been killed, declared lost, and started again.

| Option | Verdict |
| --- | --- |
| Two heirs accept each other's proofs. | That was the plan. It needs a new field in the status, and gives the guard up: in `restart-together.pml` they confirm edits in an era that has ended. |
| Believe the server's stored copy of the directory. | The model breaks it too. The copy is from before the loss. |
| **Ask the directory** (`EraConfirmer`). | It holds. No message, quorum rule or format changes, since `inherited-proof.pml` always allowed an heir to use its proof at once. |

A server asks only if a replica still has an unused proof 3 s after its start, so an ordinary restart costs the directory nothing.

## The directory itself

In a cluster of three, the directory is stalled in the same way, and nobody can answer for it. Two of its members cannot tell a dead third from one that has gone on without them and is out of reach.
They could wait for an operator as before, but then the smallest cluster would gain nothing. So they go on, and that is a guard given up: if they were declared lost, are started again without a reboot, and reach no server of the recovered directory for 10 s, they confirm edits until the sides meet. Those edits become kept copies.
Lost servers that were only cut off always did that, and the assumptions exclude both cases.

The first version waited 3 s. In the simulator a recovered directory took 2.0 s to fence the returning servers, which left too little.

## Tests

`RestartTogetherTest` has the cluster of three, an old disk, and servers that were declared lost. The random fault `JOINT_RESTART` restarts a majority together, and then the rest beside an old disk. Seeds 1 to 3,000 pass.

## What is left

- A member that is stopped cleanly leaves its proof with the other. If that one is stopped too before the first is back, the proof is lost, and the board waits for `vouch`.
- A program on the group library has no directory. It can call `Group.useProof` if it knows that no loss was accepted.

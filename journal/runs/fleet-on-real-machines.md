# What the changes for the fleet bought on real machines

**Decision:** the retry budget, the failure detector, lazy messages, the batching policy and the spreading of busy boards are kept together, since only together do they meet the limits for a calm fleet. **Commit:** `5b052cf`. **Status:** still holds, but the work is unfinished.

## The runs

Each ran once on 99 one-core machines at the full load per server. [earlier-measurements.md](earlier-measurements.md#on-separate-one-core-machines) has more figures.

| commit | what it adds | calm p99 of quiet, busy, moves (ms) | datagrams per edit | views |
| --- | --- | --- | --- | --- |
| `63f505f` | nothing | 78, 178, 261 | 10 | 787 |
| `2d06629` | clients, failure detector, directory, lazy messages | 261, 1,180, 501 | 5.6 | 0 |
| `d4be326` | admission, batching, spreading of busy boards | 51, 78, 163 | 5.5 | 0 |
| `5b052cf` | fixes from reviews | 42, 67, 129 | 5.7 | 0 |

The first two calm phases lasted only 100 and 36 s, on JVMs that were still compiling.

**Halving the datagrams alone made the tail worse.** The medians fell, but the boards of two load machines waited for a second, most likely because a few servers with busy boards
were still saturated. That commit also had [a defect in lazy messages](../decisions/thrifty-ordering.md). Batching and spreading arrived together, so their shares are not known.

**Java is the smaller part of the cost.** Before the changes, the protocol thread took 15 to 18% of a core, and the network's tunnel about 30%. Packets, syncs and wake-ups decide the load.

## What was left

[A later entry](one-core-recovery.md) takes these up.

- **A zone that is cut off or healed** delays some edits by 8 to 10 s. The longest wait grows by a second each second on some boards, while others recover within 4 s.
  It was not traced. The view changes (2,400 at the cut, about 5,000 after the heal) and the clients' windows, which reopen slowly on a busy board, are the suspects.
- **After a loss of power** the cold JVMs need 30 s or more to reach the offered rate, and about 20,000 views are installed. The backlog took 96 and 144 s.
- **A simultaneous start of thousands of servers** [still swamps the seeds](../experiments/directory-load.md) in the simulator. The margin at 800 is small.
- **On one machine at 75,000 edits/s the code of this round is slower** than the earlier code. [The admission queue has since been simplified](../decisions/admission.md#the-second-version), but was not the cause.
- Replicas are not placed by load, and 800 machines have not been run.

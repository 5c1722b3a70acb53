# Ordering messages: multicast, forwarding to the sequencer, or a rotating token

**Decision:** A message of up to 1 KiB goes only to the sequencer, which sends it on with its position; the sender
multicasts a larger one. None of the four other schemes that we built, which included Isis's and Totem's, had a
lower median latency. **Commit:** `72e360e`. **Status:** still holds.

**The problem.** The first design had every sender multicast and the sequencer announce only the order,
as in Isis. That was a guess. Commit `f542009` has it beside four rivals, chosen by `-Dtessera.ordering`:

- **forward**: the sender gives its message to the sequencer alone, which sends it on with its position.
- **size**: forward up to 1 KiB, and multicast above that.
- **ring**: Totem's token. Only its holder multicasts; it goes round until a lap is idle, and is then
  parked at the last sender. To be fair to it, a pass is one short unlogged message with no full step,
  and acknowledgements go straight to the sender instead of riding two more laps.
- **demand**: the same token, but it moves only to a member that asks for it.

**Simulated** (`./tessera simulate --compare ordering` there): 9 servers, 1 ms round trip, syncs of about
0.2 ms, no limit on bandwidth. *Lone* and *dense* are 150 and 20,000 edits a second over 20 boards with
the peak's mix of replicas; the replans go to one board of five. Every edit enters at a random member.
Waits are p50/p99 in ms; the rest is per edit, less the heartbeats.

| | lone: wait | datagrams | dense: wait | datagrams | bytes | syncs | 64 KiB: wait | busiest server's bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| multicast | 1.37/1.88 | 20.0 | 1.76/4.92 | 13.6 | 1,824 | 1.46 | 2.02/3.34 | 64,443 |
| forward | 1.35/1.86 | 18.2 | 1.76/4.82 | 11.8 | 1,718 | 1.47 | 2.11/4.32 | 218,955 |
| **size** | 1.35/1.86 | 18.2 | 1.76/4.82 | 11.8 | 1,718 | 1.47 | 1.99/3.32 | 64,434 |
| ring | 2.43/5.19 | 21.2 | 2.49/5.82 | 12.0 | 1,764 | 1.41 | 3.02/4.48 | 64,544 |
| demand | 2.15/2.51 | 15.7 | 2.69/9.34 | 10.5 | 1,641 | 1.41 | 2.59/4.21 | 64,442 |

When edits enter at the sequencer, as they do for clients that follow `try`, all but the ring are the
same: 1.38 ms and 8.4 or 8.5 datagrams when dense. The ring takes 2.33 ms, and 5.3 datagrams, since
waiting for the token makes batches.

**On real processes** (`bench/rivals` there, with `strayPercent=100`). The 32 cores had a load of 68 to 98
from other work. Runs made in turn differed twofold in datagrams, because a starved server batches, and
the optimising compiler never finished. So the rivals ran side by side, with C1 only, at low rates, three
times for 12 s. These are means per edit. Compare CPU only within a column, and trust no gap under a tenth.

| | peak's mix, 1,050/s: µs | datagrams | bytes | sparse, 12 servers, 1,350/s: µs | datagrams | bytes | 2% replans, 450/s: µs | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| multicast | 2,625 | 13.9 | 2,079 | 3,050 | 17.5 | 2,275 | 5,259 | 24.1 |
| forward | | | | | | | 4,884 | 19.5 |
| **size** | 2,572 | 12.6 | 1,969 | 3,003 | 16.3 | 2,079 | 5,037 | 20.8 |
| ring | 2,555 | 12.8 | 1,958 | 3,257 | 19.0 | 2,428 | 5,201 | 22.2 |
| demand | 2,554 | 11.9 | 1,886 | | | | | |

They agree with the simulator about datagrams, and show no difference in CPU. Their waits said nothing.

**On real processes again, with cores to spare.** The same commit, in turn, on 16 cores of which the servers used 6 to 7.4;
the other 16 cores and the disk were shared with other work. One run each, of 12 s after 28, with no wrong answer. The floor
was 0.3 ms. Waits are p50/p99 in ms. Forwarding is the same as size for small edits; replans were not run again.

```sh
./tessera bench --size 0.1 --scale 0.04 --set strayPercent=100 --set idle=0 --set warmup=28 --set seconds=12 \
  --server-java-opts -Dtessera.ordering=ring     # sparse: --workload sparse --servers 12 --size 0.34 --scale 0.34
```

| | peak's mix, 6,000/s: quiet boards | busy boards | moves | µs | datagrams | sparse, 12 servers, 2,300/s: edits | moves | µs | datagrams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| multicast | 1.19/3.04 | 1.16/3.20 | 3.25/6.90 | 1,202 | 15.9 | 1.22/5.22 | 3.68/10.5 | 3,001 | 19.9 |
| **size** | 1.10/2.87 | 1.09/2.52 | 2.96/6.85 | 1,212 | 16.1 | 1.07/4.06 | 3.21/8.45 | 2,658 | 20.2 |
| ring | 1.29/3.90 | 1.34/4.24 | 3.57/8.14 | 1,228 | 17.4 | 1.48/7.52 | 4.54/19.7 | 3,160 | 21.9 |
| demand | 1.27/4.52 | 1.30/4.83 | 3.49/8.23 | 1,219 | 15.8 | | | | |

The medians rank as in the simulator: size first, and the tokens 0.2 to 0.4 ms behind, on a loopback whose round trip is a tenth
of the simulated one. The rest is noise. Two more runs by size, which differed only in how moves are decided, had medians of 1.12
and 1.17 ms, a p99 of 3.9 and 4.2, and 14.2 and 15.1 datagrams. So multicast's median is barely outside that spread, and
**these runs do not show the saving in datagrams**. Each drew its own boards, which was a mistake: one `--run` for all would have
seeded them alike. Over a quarter of the sparse runs' CPU was still the compiler's.

**Chosen: by size.** The wrong guess was that multicasting saves a hop. A member cannot log a message
before its position has come from the sequencer, so the direct copy only waits, and has cost a datagram.
What it does save is the sequencer's link, and that matters only for large messages: forwarding a replan
puts 3.4 times the bytes on one server. By size, the wait is the better of the two, with 9 to 13% fewer
datagrams for edits that enter elsewhere and 3 to 5% fewer for moves, for about twenty lines. A small edit
also no longer needs repair when its sender cannot reach some member. The price: with small edits from
everywhere, one busy board's sequencer sends 1,424 bytes an edit instead of 811. That is still less than
the 1,561 when they all enter there. The limit of 1 KiB is what fits the order's datagram; no other was tried.

**The tokens** save up to a seventh more datagrams, for 0.7 to 1.1 ms more wait. On one board at 2,000 a second,
demand's p99 was 14.6 ms against 3.1: a request chases a token that has moved on. And any member can take
the token with it, so every silent follower costs a view change. As built, the ring failed 3 of 60 seeds, each
a board that had a working majority and took no edit.

# Starting a whole fleet at once

**Decision:** A starting server greets one seed at a time, a seed meets a bounded number of servers in a second, and nobody turns to a seed because others are late. **Commit:** "link: keep a fleet that starts at once from swamping its seeds". **Status:** still holds.

## The problem

[Bounding the directory's load](../experiments/directory-load.md) left the cold start unbounded. In the simulator, 800 servers filled the seeds with 4,000 datagrams a second,
and 3,200 never became ready. There were five causes, of which we had expected only the first two.

1. Every server greeted every seed, nine times in the first second.
2. An unanswered question to a seed brought a link probe and a hello every 200 ms.
3. A server that had met the seeds before the founding still counted them as belonging to no cluster. It therefore refused the keeper that it was sent to, and fell back on the seed.
4. When paths are slow to open, every leaf suspects its keepers at once. All of them then monitored the seeds, and sent their registrations straight to the directory.
5. A seed limited the future keepers by counting those that it fed, and so forgot those that had come to suspect it. About a hundred then monitored all five seeds,
   which kept slow seeds full even after their JVMs were warm.

## What was built

- **One backoff for all seeds** (`SeedProber`). A seed's first answer brings the next greeting at once, so a small fleet meets as fast as before.
  Seeds, and a server that is asked to found the cluster, still greet all seeds at once.
- **A seed answers 64 greetings a second,** or 4 while it leaves datagrams unread. The greetings of other seeds, and all other handshakes, are not limited.
- **Probes back off with the silence if neither end monitors the other.** Servers that share a group monitor each other, so failover and healing are untouched.
- **A seed's cluster is also learned from its session.**
- **A leaf keeps trying its keepers for 8 to 16 s** before it turns to the seeds (`LastResortDelay`), and a seed names three keepers instead of one.
- **A seed admits four future keepers at a time,** and counts each until it has registered (`JoinAdmission`).

[The figures](../runs/earlier-measurements.md#800-and-3200-simulated-one-core-machines) are with the other measurements. These show what each step bought, in `./tessera simulate starved --scene join`.
"In" is the most datagrams that reached the average seed in a second, over 5 s.

| options | before | after causes 1 to 3 | after all five |
| --- | --- | --- | --- |
| `--servers 800 --seed 2` | 3,993 in | 521 in | not run; 547 with seed 1 |
| `--servers 3200` | none ready | 912 in, all ready 35 s after `init` | 883 in, 35 s |
| `--servers 800 --cost 2.5 --start-seconds 20 --first-packet-millis 8000` | not run | 3,282 in, 25 s | 563 in, 20 s |
| `--servers 800 --seed-cost 4 --first-packet-millis 3000` | not run | 2,397 in, and half ready after 40 s, even with cause 4 cured | 790 in, 25 s |

## Options and wrong guesses

- **Greeting further seeds only on demand** would save most handshakes. But a server learns from them that it is itself a seed under another address, that its folder belongs to
  another cluster, and that its name is taken. So every server still meets every seed, at a pace that the seeds set.
- **Backing off all probes** was rejected, because a link between members of a group must recover within 200 ms of a healed partition.
- The delay before the last resort first applied to every leaf. With one keeper, a deleted board was then listed again ten seconds after the directory's loss was accepted
  (`DirectoryLossTest`, 6 seeds of 20), probably because the leaves learned of it too late. The delay now applies only if no member of the directory is among the leaf's parents.
- Shedding greetings alone let slow seeds found the cluster, and they then collapsed of cause 5. Waiting at least 500 ms between probes did not help either, and was not kept.

## What is left

- A server cannot know how many others start with it, so the first greetings grow with the fleet. They are dropped after one check of a signature.
  The seeds' peak is 1.6 times as high with 3,200 servers as with 800.
- Meeting all five seeds can take a minute in the largest fleet. Until then, a second server with the same name may take the name instead of being turned away.
- A server with an empty disk that has no majority of the seeds trusts those that answered after it has greeted each once. It used to greet each about nine times.
- If all six of a leaf's keepers are dead when the directory's loss is accepted, its offer comes after the recovery's five seconds. A late offer is still accepted.

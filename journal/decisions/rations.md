# A late server is sent less

**Decision:** Load balancers get a probe of their own. Rations were built, in [a patch](../experiments/patches/rations-and-time-share.diff), and are not in use. **Status:** open.

## The problem

After a loss of power, a board of three needs all of its members. One simulated machine was 11 or 14 times slower than the rest. 95% of its input was hellos, acks and heartbeats, which no congestion window limits.
They queued for seconds, so its echoes were too old for it to count as alive. Its boards waited until its code was compiled, and their other servers stayed unready.

## Options

On a rationed link both ends send data every 150 ms, other datagrams once a second, and no hellos. Their timeouts are 12 times as long.

| longest wait, simulated | before | any backlog asks | the patch |
| --- | --- | --- | --- |
| 18 servers, one 11 times slower | 38 s | 18 s | 20 s |
| 90 servers, one 14 times slower | no end | 39 s | 38 s |
| equal servers at the full load | 29 s | 37 s | not run |

The middle column is from a rough trial, as are the other figures for the last two rows before the change.
Where all servers are behind, rations only slow them all. So a server asks only if most of its neighbours say that they are under 90% busy. It must also have a group to catch up with, because its death takes 4.5 s to notice meanwhile.

**The target of 30 s is missed for 90 servers.** That machine can read about 70 datagrams a second while it is cold, and has 89 neighbours. Reconnecting clients take up to 30% of its core.
The trial reached 28 s by making the machine unreachable for clients at no cost, which a real server cannot do. That was not built.

They are not merged for three reasons. The ordinary case was not run again. On real servers at 100,000 edits a second they began three times in two runs, with an effect that is unknown. And `CollapseTest.aMachineThatCannotReadAllItsDatagramsRejoinsBeforeItsCodeIsWarm` then passes or fails by chance, with 35 to 67 edits waiting against a limit of 50.

## The probe

`/readyz` tells an operator that the next server may be stopped, so it must wait for every board. `/readyz?for=clients` does not. An earlier release ignores the parameter, so a balancer can be changed before an upgrade.

# The fence: what happens when two directories meet

## The problem

A recovered directory takes a new cluster id, and replicas exchange nothing across ids. That stops a returning server from rolling a board back, but it also means that two sides would both confirm edits for good on a whole network.
A restore had the opposite fault. Its survivors exited, and took with them the only copies of the edits that came after the backup.

The rule was modelled before any code was written: a working directory outranks one that does not work, otherwise a descendant outranks its ancestor, and only a side that outranks the other serves. `Verdict` is that rule.
The model assumes that every server knows the standing of both sides at once. The work was in doing without that assumption.

## How servers of different ids talk

A server must be asked what it holds, and told to join, and no session may exist with it.

| Option | Outcome |
| --- | --- |
| Put ancestors and "works" into every hello. | Rejected by counting. The longest hello already has about 434 of its 448 bytes, and eight ancestors take 43 more. A hello may also be a replay, and "works" would need a barrier every second on every server, for ever. |
| Allow a session across ids, for one protocol. | Rejected by reading. Sessions are keyed by name, and a restored cluster reuses the names. Every listener of sessions, the failure detector included, would need to know of the exception. |
| Run a second `DatagramLinks` with other keys. | Rejected for the same clash of names. |
| **Calls without a session.** | Built, in about 350 lines. A call is addressed to an address, takes a ticket against replays, and sends one piece at a time. |

So a hello only shows that its sender is foreign. The two then call each other, and each passes a barrier on its own directory for that meeting. A fleet that has met nobody pays nothing.

## Where the fence lives

A server raises the fence on its own disk at once, and hands it to the directory's header when the directory answers. Four cases shaped that, each found by argument and then kept as a scenario in `FenceTest`.

- **A server that is cut off from its own directory ranks it too low.** If it passed its verdict on, one stray would fence a working fleet. So it passes on only what it has seen, and the verdict is reached again whenever the directory answers.
- **A side without a majority records nothing,** and its boards work without the directory. Its servers tell each other in turn, but only of rivals that they are meeting themselves, so no report circulates after its cause has gone.
- **The model's ranks flip at every outage.** If the serving directory pauses for two seconds, a stray descendant outranks it, serves, and then gives way again. So a directory counts as working for any side that has found it working and is fenced by it.
- **A server that was down may bring an old fence back.** The header counts how often it was lifted, and a report from before the last lift is dropped.

We first let a recorded fence end when its directory came to outrank the other, as the model has it. In 15 of 4,000 random seeds, the directory of a fenced sole survivor then grew to two members half a minute after the heal,
and took the clients from its working ancestor. That is a rollback without a command, and in one seed both sides served for 0.2 s. A recorded fence now lasts until a command lifts it, and its directory no longer counts as working for that rival.
The price is that a directory which met a stray rival while it had one member stays fenced after it has grown.

A side whose directory has no majority is still ranked again when it regains one, as after `vouch`. Making that fence last too would let a stray stop a fleet whose servers restart a few seconds apart.

A removal lifts the fence only of a server that is silent. If it lifted the fence of one that runs, that server would not know, and both sides would serve.

## Restores

A restored cluster has no ancestors, so the rule would fence both sides if both directories work. It would also fence a healthy fleet beside a drill. Only directories with a common ancestor are ranked, therefore, and `ClusterCheck` keeps its conditions for the rest.
Its fence goes into the header like any other, except when a server has never seen its seeds in its own cluster. That may be one server's wrong `--seeds`, so that server still stops, and fences nobody.

## An empty server

The plan was that an empty server should prefer a descendant among its seeds. But a stray descendant that gains a second server begins to work, and then outranks the fleet. An empty server follows the seeds that are not fenced instead.

## Wrong guesses

- **A meeting with a wiped server set every replica aside.** Each meeting first checks whether the other's id is the one that this server has promised to take. A wiped server's id is 0, and so is the absence of a promise, so three fenced servers were adopted into no cluster at all.
  A scenario that wipes the restored seeds showed it. The replicas were kept as copies, so no edit was lost.
- **We took a change of id to end the old directory.** When a majority of its members were adopted together, they kept it working under the new id, and went on following it. An adoption now gives up that replica.
- **A report of rivals could outlive an adoption.** A server that was adopted while it waited for its barrier then took its own new directory for a rival, and fenced the fleet. The random simulation found that.
- **A change for the old directory reached the new one.** A restarted server had a report of its era waiting for a directory that was gone. It was adopted with `--set-aside`, the report went through, and the era that had just been set aside froze the working board.
  That showed on four of six seeds of a named scenario. Emptying the sender's queue would not do, since a parent or the router may hold the change too. Each change now names its cluster id, and a member of another directory refuses it.
- **We counted an empty replica as one that would freeze.** A wiped server opened a replica of a stalled board, got none of its log, and then missed the directory's recovery. It stayed fenced, and its log asked for `server adopt` because of a board with no name.
  An empty replica enters a later era at once, so it now has no effect, and the server joins by itself. Two of 12,000 random seeds showed it, and `ReturningServerTest` has the story.
- **The simulated operator asked the directory's first member, even if that was fenced.** In one seed that member had a disk from before the recovery. The operator took the other six servers for the late ones, and vouched for the old disk for two minutes.
  The guide says to ask the side that is to go on, so it now asks a member that is not fenced.

## What it costs

Both sides may confirm edits between a heal and their first meeting, which takes a hello's backoff of up to 2 s, and up to 2 s for each directory that does not answer. Those edits end up on the board or in a kept copy.
A recovered directory greets up to 16 absent servers a second for as long as it lists any.

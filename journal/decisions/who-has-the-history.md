# Who has the whole history

## The problem

A snapshot gives a new replica the state in seconds, but the history may take hours. Rosters, readiness and the operator's commands each had their own idea of when a server could be spared,
and most took silence for consent. Upkeep by the guide [erased histories](../bugs/replacing-servers-erases-history.md) without any fault.

## The options

These were weighed by reasoning. Only the last was built.

| option | verdict |
| --- | --- |
| Keep every leaver, dead or alive, until all copies have ended. | The roster would be the only judge. But four members of which one is dead tolerate no further failure, for as long as the copy takes. |
| Record each finished copy in the directory. | It needs a new format, so it would protect nothing before an upgrade is finalized. The record is also false as soon as a disk is wiped. |
| Let a leaver keep its history outside the roster, and ask it there. | It adds a kind of leftover, with its own lifetime and routing. |
| Make a server unready whenever it copies. | One drain would take all the receiving servers out of their load balancer. |
| **Let the roster guarantee a majority of whole copies, and let surveys report the rest.** | Chosen. Members already tell each other whether they are copying, and the reports only gain fields that older builds ignore. |

The roster's rule protects the data even from an operator who waits for nothing. `StopCheck` then tells a careful one when all copies are there. It also takes a replica's word about its peers, so a newcomer that is paused, or of an older build, still shows as copying.

## What it does not do

- A sequencer of format 11 applies its old rule, and a server of that format gives its old answers. So finish an upgrade before replacing machines.
- Nobody records which boards a server has held. So a drain waits for every board that is short of copies, and a server that returns empty after it was replaced is ready while its replacements still copy. `ok-to-stop` does know of those.
- `ok-to-stop` reserves nothing. A lease would need the directory to tell callers apart: without that, an operator who only asks about one server would be refused the next.

## What the checks showed

`WholeHistoryCheck` used to skip any seed with one of 24 kinds of fault. It now excuses a board only if its last copy may have been hit. That alone found no loss in the former code on 233 seeds, whose copies take milliseconds.
`HastyOperatorTest`, in which a copy outlasts every timeout, failed on 7 of its 8 seeds.

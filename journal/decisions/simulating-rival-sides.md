# Judging rival sides through the API

**Decision:** the random runs with mistaken losses are judged only by what clients and an operator can see, and the operator in them follows the guide.

## The problem

The former runs asserted the contests: the side that was chosen last by the clocks went on, and an unedited survivor gave way. They read the disks offline to find what had been set aside.
They also missed the worst fault of the first trial of issued eras, in which a former sole survivor returned and froze a working board. A hundred seeds with rival directories passed, because the judge dropped its demands for any side that had a roster of one.

## What changed

One story with three plots replaces two classes and four ranges of seeds. The plot with a former sole survivor demands every edit that the other side confirmed, and service through each of its servers before any command.
The other plots demand what a default read shows once the network has been whole for 20 s, so the judge need not predict which side will serve.

On the code that had issued eras but no new cluster id, 25 of the first 91 seeds failed, in all three plots.

## Wrong guesses in the judge

- It took a board's highest era from the directory at the end. A board that is written off is not listed, so its era counted as 0, and edits of a superseded era were demanded (seed 10000000854).
- The operator went on with any side that had answered a default read, or else with a random one. A serving side whose only board was in doubt answered none, and the operator adopted it away (10000001591). The operator now asks who is fenced.
- An adoption can set aside most of a board's replicas, on servers that still answer. The operator must then name those as lost (10000000109).
- The list of half moves needs history, which the simulator's smallest log discards after a few edits. Two runs in three now have an ordinary log, and only the others may report a board as unchecked.

## What it found

Both faults needed about 250 seeds, and had passed the named scenarios and the scripts on real servers.

- A fenced side whose directory grew to two members lifted its own fence, and fenced the side that had been serving. Clients saw a rollback that nobody had ordered (10000001573).
- An era that a rival directory had issued, but that never began, outlived its server's adoption and froze the rightful replicas (10000001735).

The seeds are those of the time. Any change to the protocols gives them other stories.

## A checker that was wrong

In seed 50001513 a survivor went back to a disk from between two steps: it had entered the new era, but had not yet reported for its first view. It rightly set that log aside, as it does with any disk from before the era.
`InstalledRosters` allowed that only for a replica that opens with an earlier roster, since the two steps used to be one. It now also allows the era's first roster, and still only if the disk was spoiled after the era was issued.

In seed 52046790 only the starter had logged an era's first view when the command was repeated. The next era went on from that log, and the other survivor rightly set its own aside: the view follows the best of all the survivors' logs.
`InstalledRosters` now allows that for a log of an *earlier* era than the source. Seed 52066992 failed with the same message for a log of a later era, and [that was a real fault](issued-eras.md#an-era-that-began-behind-the-surveys-back).

In seeds 50006580 and 50010324 the simulator wiped a board's only copy, which the assumption about disks forbids. The lost servers had heard of the new era, and so no longer counted against the old roster, but the survivor had not, so no roster of one protected its disk. `DiskAssumption` now counts an era's roster from the moment at which it is issued.

## An operator who stopped too soon

Once faults had ended, the operator of the ordinary runs adopted late servers, repeated `accept-loss` and attended to supplanted logs, each once and in that order. Four seeds in 100,000 then stalled although the status named the remedy.
In two, a command that had timed out issued a further era after the operator had looked. In two, the repeat needed the directory, which waited for a supplanted log. The operator now tries every remedy in each round, for as long as any loss is still being accepted.

In seed 53122026 a board applied its part of a move although a call's version had changed. The loss itself had renewed that version while the part held the call, and the other board had applied its share. That is the documented rule, since a hold guarantees that its part applies.
The reference now tests such a part's versions against the plan from before the renewal, and only if the part was held at that moment.

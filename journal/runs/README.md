# Runs

`journal/index` writes this list.

- [A log that restarts as it is set aside](a-log-that-restarts-as-it-is-set-aside.md)
- [A stranger reads the manual](a-stranger-reads-the-manual.md)
- [A stranger tests the additions, the manual and the latest protocol changes](a-strangers-tests-of-the-additions.md)
- [An hour under faults](an-hour-under-faults.md)
- [What disk format 11 and the new recovery cost in speed](cost-of-format-11.md)
- [What the fixes after `4ee577bd` cost](cost-of-format-12.md)
- [What the fixes of format 13 cost an edit](cost-of-format-13.md)
- [Recovering the directory, checked on real servers](directory-recovery-on-real-servers.md)
- [The checks of the promises up to `b7cd8d86`](earlier-checks.md)
- [Measurements of earlier versions](earlier-measurements.md)
- [The reproductions of earlier bugs, again](earlier-reproductions-again.md)
- [800 servers under faults](eight-hundred-servers-under-faults.md)
- [Failures near the limit, before and after the work on them](failures-near-the-limit.md)
- [Measuring each kind of fault on real processes under load](failures-of-scale.md)
- [Figures of the manual for commits before the front log](figures-before-the-front-log.md)
- [The fixes of release 7e778559](fixes-of-7e778559.md)
- [99 and 800 servers after the work on failures](fleet-after-the-work-on-failures.md)
- [How a server's costs grow with the fleet, up to 3,200 servers](fleet-at-scale.md)
- [What the changes for the fleet bought on real machines](fleet-on-real-machines.md)
- [Measuring many phases of one run on a fleet](fleet-runs.md)
- [Fresh random seeds on the last code of format 13](fresh-seeds-of-format-13.md)
- [Fresh seeds of format 14](fresh-seeds-of-format-14.md)
- [The front log and real losses of power](front-log-and-power-cuts.md)
- [The front log under faults](front-log-under-faults.md)
- [Lanes, polling and the collector on a full machine](full-machine.md)
- [Harborline on separate machines, a second time](full-size-again.md)
- [Independent reviews of changed tests and protocols](independent-reviews.md)
- [Independent tests of `8b800b59` and the fixes since](independent-tests-of-8b800b59.md)
- [Independent tests of 8cc89249, and of its first fixes](independent-tests-of-8cc89249.md)
- [Independent tests of `d3d4c27b` and the fixes since](independent-tests-of-d3d4c27b.md)
- [Independent tests of `4ee577bd` and its fixes](independent-tests-of-format-12.md)
- [Independent tests of the fixes in format 13](independent-tests-of-format-13.md)
- [Independent tests of stand-ins](independent-tests-of-stand-ins.md)
- [Lanes in an interrupted recovery](lanes-in-an-interrupted-recovery.md)
- [The last independent check, with the additions to the API](last-independent-check.md)
- [A leftover restart revived a server that had to stay dead](leftover-restart.md)
- [Accepted losses on real servers](losses-on-real-servers.md)
- [Five bugs in multi-board edits that a code review found](multi-board-review.md)
- [Nine servers on separate machines](nine-separate-servers.md)
- [Nine servers, before and after one sync, lanes and the archive](nine-servers-measured-again.md)
- [99 servers of one core, through every fault](ninety-nine-servers.md)
- [Recovering on one core: a zone that returns, and a loss of power](one-core-recovery.md)
- [Beside the peers, after the front log](peers-after-the-front-log.md)
- [How fast a history is copied](rate-of-a-history-copy.md)
- [The feed, the past, the listing and search under load](readers-under-load.md)
- [A second reading of replaced tests, and joint restarts on real servers](second-reading-of-history-and-restarts.md)
- [Tests that were changed during the work on speed](tests-changed-for-speed.md)
- [Tests that depended on their seeds](tests-that-depended-on-their-seeds.md)
- [Tests that had been weakened](tests-that-had-been-weakened.md)
- [An independent test of the past, diffs, labels, the feed, search and the policy](the-six-additions-as-a-user.md)
- [Three permanent stalls that random seeds found](three-permanent-stalls.md)
- [Three failing seeds with wrong clocks](three-seeds-with-wrong-clocks.md)
- [Torture runs up to `cc0d66a2`, with 49 checks](torture-runs-with-49-checks.md)
- [24 servers of eight cores](twenty-four-large-servers.md)
- [Two seeds that blamed the system wrongly](two-false-alarms.md)
- [A slow machine that rejoins late, and a deaf server](two-unexplained-waits.md)
- [Nine servers with one lane, and under other loads](variants-of-the-nine-servers.md)
- [Where the time goes at full size](where-the-time-goes.md)

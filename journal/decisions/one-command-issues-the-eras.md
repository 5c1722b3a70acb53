# One command has the directory issue the eras

## The problem

`accept-loss` used to send an order to each board's best copy, and needed no directory. Two sides of a partition could each be forced, and the servers then had to choose between them by times of choice. Now only the directory issues an era. The command has to ask it safely, for a thousand boards at once, and say truthfully whether they work again.

## Decisions

**One change for all boards, with a condition for each.** A trial with one barrier and one change for each board recovered 961 of 1,002 groups before its deadline. `IssueEras` holds about 1,500 boards in 256 KiB, and longer lists are split. An all-or-nothing condition was rejected, because one board that finishes a move would then spoil the command for the rest. In the simulator, one command with a timeout of 5 s recovers the directory and 1,000 boards (`AcceptLossCommandTest`). On three real servers, of which two were killed, it took 3.0 s on a busy machine, mostly spent waiting for the lost servers.

**The barrier is tried once, for at most 2 s.** The trial retried it until the deadline. A partition that heals in that time would let the change through on a survey that is no longer true.

**The condition is the epoch that was listed when the survey began,** and not when it ended. The survey waits up to 3 s for the lost servers. A second command that overlaps could otherwise see the first one's era listed beside reports from before it, and issue an era whose source log no longer exists.

**A dry run answers without the directory.** It changes nothing, and the operator learns both what would be done and that the directory must come first. Refusing it would hide the first half.

**After the directory, the boards are surveyed again.** The survivor may have forgotten boards, so the command first waits briefly for the servers' offers. It does not wait for the lost servers again. It leaves alone any board that had a majority in the first survey, because the change of the cluster's id may pause it, and an era would then make its `seq` jump for nothing.

**The best copy is chosen by the era of its log first.** A replica can hold the roster of an era that never began, with a log from two eras before. All copies of the chosen log's era become survivors if that era is superseded, since their rosters no longer rank them.

**`status` keeps the field `overruled`** for frozen replicas, because programs read it and it means the same servers.

## Wrong guesses

- We expected a repeat to need no `--lost`. It was refused, because the rebalancer had already given the unbegun era a target with the lost servers in it, which made them possible holders. The directory now plans no move until an era has begun.
- An era that went on from a frozen copy recorded only the previous era's servers as lost. The frozen copy's own peers, which may still be a working majority, would have got no notice. They are now recorded too.
- We expected a recovered directory to resume at once. Its survivor's mirror first waited up to 1.5 s for the lost servers, so the command said `unknown` on some seeds. The survivor now fills its mirror from its own replica.
- A replica that an earlier release forced without the directory may have the highest era and yet be frozen. It ranks last, and only sets the lowest number for the new era.
- Converting `RepeatedLossTest` showed that a kept copy displayed confirmed moves as pending, because its replay did not tell the board its era.

## Left as it is

`LostServerSearch` tells the lost servers of the new era only while the directory is out of reach. Sending always would cost a notice for each board and dead server every 5 s, for good. Lost servers that reach neither the directory nor a server that they know go on, as behind any partition.

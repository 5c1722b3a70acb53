# Bug: a repeated `accept-loss` gave up a keeper that nobody had named

**Found** by seed 60082482 at `b83dda93`. Two of the directory's three keepers were wiped. The third took the new cluster id, and crashed 0.2 ms later, after the other servers had followed it.
The operator repeated the command, and again named only the two wiped keepers. The directory was then rebuilt from a mirror, although the third keeper's disk had a later copy.

**Cause:** the operator need not name a server that still has an ancestor's id. The server that took the command judged that by a greeting from before the recovery, which was less than 5 s old.

**Fix:** `Adoption.hasStayedBehind` counts only a greeting from after this server's own adoption. The command is now refused, and names the keeper.

**What is left:** the seed passes, but no scenario holds the case. In three attempts at one, the command was refused for another reason, with and without the fix.

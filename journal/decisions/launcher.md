# The launcher: builds named by a hash of their sources

**Decision:** `./tessera` builds into an immutable folder that is named by a hash of the sources, so concurrent starts
and rebuilds never change the classes under a running server. **Commit:** `f9321c9`. **Status:** still holds.

**The problem.** The script `./tessera` must rebuild the project if its sources have changed, and then start the JVM.
Many copies of the script are started at once: some while other servers run from an earlier build, some from inside
`mvn verify`, and some in a copy of the tree that has new modification times and no git, Maven or network.

**What we chose.** A build is a folder of jars, `target/launcher/MODULE-HASH`, where the hash covers
every `pom.xml` and everything under `src/main`. It is compiled from a private copy of the sources,
under a lock, renamed into place, and never changed. A running JVM holds a shared lock on its build,
and only unlocked old builds are removed.

Turned down without trying: modification times (a copy changes them), `git status` (a copy may have
no git), and running from `target/classes` (a rebuild would change classes under a live server,
which loads them lazily).

**Figures**, from a 32-core machine that was busy with other work (load average 25 to 45):

| | |
| --- | --- |
| finding Java and hashing the sources | 0.05 s |
| a build, libraries already downloaded | 7 s |
| a server's start, to the end of recovery on an empty folder, Java 25 | 0.7 to 1.2 s |
| the same on Java 17 | 1.0 to 1.25 s |
| the same on Java 25 with a class-data archive | 0.5 to 0.7 s |
| `./tessera dev`, until it prints its address | 5 s |

The archive is left out. It saves about 0.4 s, but needs a training run for each build and JDK, and
ours printed five lines of errors at each start because of the `--add-opens` that Agrona needs.

**The heap.** At first the limit was half of the machine's memory. After 20 s at 10,000 edits/s a
server with 38 MB live had 957 MB resident. The default is now at most 4 GiB, and a similar run (15 s)
ended at 601 MB. [collector.md](../experiments/collector.md) tells what was tuned later.

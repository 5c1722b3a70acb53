# An empty seed followed a wrong seed into the cluster that was being founded there

## How it showed

Two clusters shared a secret, and neither had been founded. Two empty seeds of one listed each other and, by mistake, a seed of the other. When `init` founded that other cluster, they could join it without being admitted.

Found by a developer who tried to break the [check before an empty mirror's first event](wrong-cluster-joined.md#the-attempt-to-break-it) (`8708ebaa`), in simulated time.

## Cause

The check asked whether a seed names a cluster that most do not. A seed that is being founded serves the directory before it names any cluster, so there was no doubt yet.

## Fix

The snapshot itself is checked (`MirrorSubscriber.mayBeginWith`). An empty mirror takes it only from a source to which a seed has admitted this server, or if most seeds name the cluster that is in the snapshot.
As before, a sole seed and a server with a replica of the directory need neither. Otherwise the watch ends, and the server tries again or asks for admission.

The check no longer depends on when the source's cluster becomes known. A snapshot from before the founding names no cluster and is dropped, because the founding would follow it as an edit.

## Test

`WhichClusterTest.noNewSeedTakesTheDirectoryFromAWrongThirdAsThatIsFounded`.

## Cost

An empty seed parses its first snapshot twice, and may have to fetch it again. No format or protocol changes.

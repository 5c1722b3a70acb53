# A cut or a crash during a restart lost the proof of the disk

## How it showed

An independent test of restarts ran three servers, of which one was dead. Their boards waited for an operator if another was cut off during the last second of a clean stop, was killed at its first write after a start, or was killed just after a clean restart had met its peer.

## Cause

Each was a step that could not be repeated.

- The stopping process gave up its proof on disk, and then sent it to the keeper once.
- The new process wrote its name to the log, and moved the boot mark only after the sync. In between, the log looked like an old copy.
- The keeper forgot the proof when it sent it back.

## Fix

The heir [claims the proof](../decisions/claiming-a-proof.md) until it is answered, and a stop sends nothing. A stop also waits for a claim that is under way, and deposits the proof again.

A process logs whose mark it found. Its log is current while the mark is still that one's, because nothing is acknowledged before the mark has moved.

A stop beside a slow peer also lost the proof at a reboot. A server that is stopping calls itself slow, so no slow peer was made the keeper. A heartbeat now says which of the two it is, in a field that older builds read as a flag. A slow peer is the keeper if there is no other.

## Cost

One more sync at a clean stop, in place of a round trip, and one round trip after the start. A keeper holds about 100 bytes for each such restart of a peer. Both rules need format 12, so a cluster has the bug until `upgrade finalize`.

## Tests

`LostProofTest`, which also kills the server at each moment of its stop and its start, `InheritedProofTest`, and `proof-handover.pml`. The random fault `TwoHeirsFault` now kills heirs while they start.

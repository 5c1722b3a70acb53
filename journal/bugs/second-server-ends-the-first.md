# A second server with the same name ended the first

## How it showed

A second `s4`, with an empty disk, reached only a seed that had never met the first. It registered, and the first, which had the data, stopped.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

Only a peer with a session to the first could object, and a registration replaced whatever incarnation was on record.

## Fix

If the directory lists its name at another address, a process first reports the listed incarnation as down (`NameClaim`). A running server refutes such a report at once,
whether or not the newcomer can reach it. After two refutations the newcomer stops; one might be a dead process's last message. If the report stands for 3 s, the newcomer registers.
The newcomer also greets the listed address, and stops if the listed incarnation answers. So a server that is cut off from the directory keeps its name too.
This holds for any disk, so a replaced machine that is switched on again does not end its successor either.

## Test

`ReplacedServerTest.aSecondServerThatReachesOnlyASeedWhichNeverMetTheFirstIsTurnedAway` and `NamesakeTest`.

## Cost

A server that starts at a new address becomes ready about 3 s later, and makes about four more requests of the directory. Its replicas do not wait. A restart in place is unchanged.

## What is left

A first server that reaches neither the directory nor the newcomer, nor any peer of the newcomer, for those 3 s is replaced, as a dead one must be. It stops on its return, and its disk is untouched.

## The attempt to break it

Two namesakes that could not reach each other, while the directory was down, [took the sessions in turn for ever](namesakes-flap.md); that is fixed.

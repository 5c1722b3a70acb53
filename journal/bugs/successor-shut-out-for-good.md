# The successor of a replaced server stayed without a link for good

## How it showed

A server was started on another machine while its first process still ran. That process took a peer's session for a moment, and was then switched off.
The successor and that peer never spoke again, on a whole network, until one of them restarted. Their boards ran one member short, or stalled.
About one in 500 random seeds with `REPLACEMENT` showed it, once that fault no longer restarted the successor as soon as the first process had ended. Nothing was lost.

Found by the random simulator.

## Cause

A peer retires a process whose session it gives to a namesake. That process could begin a new session, but only on two conditions, and each could fail for good.

1. The peer had to list it as the holder of the name. A successor registers some seconds after it has started, and could not do so without its links to the directory's members.
2. It had to have no session with the peer, or one with the very alias that refused it. That fails if both ends have been displaced, or if the peer has taken a new alias since.

## Fix

A retired process asks again under a new alias whenever a registry is in use, since the registry stops whichever process has lost the name. The peer judges it like any rival, so it displaces no process that answers.
It judges the refusing peer in the same way, so a stray process cannot make it drop a session that works (`HandshakeProtocol`).

## Test

`ReplacedServerTest.aSuccessorThatHasYetToRegisterGetsBackTheLinksThatTheFirstProcessTook` and `HandshakeTest.twoServersThatHaveRetiredEachOtherMeetAgainOnceTheirNamesakesHaveDied`.

## Cost

None. The messages are the same.

## The attempt to break it

Two live namesakes that never reach each other were made to displace each other in turn, with and without a directory. Without one they [went on doing so for ever](namesakes-flap.md); that is fixed.
By reading, no key can repeat: each renewal takes a new alias of its own, and for one alias a peer's stays retired.

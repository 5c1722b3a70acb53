# Repairs and new boards waited for ever on servers with full disks

## How it showed

A dead server's replicas stayed bound for a server whose disk was full, although another had room. With two full servers among five, no board could be made.

Found by the review of `c04ea8f6`.

## Cause

The directory knew only whether a server was down. A full server is up, and is usually the lightest, so it was chosen again and again.

## Fix

A server reports a full disk to the directory (`RoomReporter`). Placement, repair and spreading then pass it over, moves to it are cancelled and planned again,
and a drain does not count on it. It reports room once it has had some for 5 s. That time doubles with each relapse, up to an hour, because cancelling a move frees the room that the next would fill.

## Test

`FullDiskPlacementTest`.

## Cost

A new kind of edit and an optional field in the directory. Old logs have neither, and replay as before. Replicas that a full server already holds stay there.

## The attempt to break it

The change was read, and its tests were run on 20 seeds. Nothing was found, and no other case was tried.

# `init` through a server with other seeds recorded a wrong roster for the directory

## How it showed

`init` went to a server that listed only one of the three seeds. The directory recorded itself on that one. Draining the other two did nothing, and stopping them cost it its majority.

Found by the review of `c04ea8f6`.

## Cause

The asked server wrote its own seeds into the first edit, while a seed founded the group on its list. Both rosters had epoch 0, so no report corrected it.

## Fix

The asked server learns the roster from a seed's replica of the group, and records that.

## Test

`WhichClusterTest.initThroughAServerWithOtherSeedsRecordsWhereTheDirectoryReallyIs`.

## Cost

A seed's answer to the request has changed. A cluster that was recorded wrongly before is not corrected until its directory's roster changes.

## The attempt to break it

The change was read, and its tests were run on 20 seeds. Nothing was found, and no other case was tried.

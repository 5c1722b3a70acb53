# A member was sent one snapshot after another

## How it showed

A member with a link of 40 times its board's rate installed over 40 snapshots, and never rejoined.

Who found it was not recorded: it was already a known limit when the review of `c04ea8f6` reproduced it.

## Cause

A transfer ended only with the entries after its snapshot. Other boards made the donor's log go round while each snapshot was on its way, so those entries were always gone.

## Fix

A transfer also ends with its second snapshot. The replica then joins the view, and is sent the new entries directly while it fetches what comes before them.

## Test

`LappedTransferTest`.

## Cost

Such a replica enters the view further behind than usual, so its flush may take the time of one more snapshot.

## The attempt to break it

It was read for a transfer that ends too early. The second snapshot ends it through the same path as the last entries, so a newcomer's disk must still sync first.

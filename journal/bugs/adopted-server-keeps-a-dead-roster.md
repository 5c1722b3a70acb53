# An adopted server refused a working board until it was restarted

## How it showed

In an independent test of the core, clients used a server while it was on the side of a mistaken `accept-loss`. After its adoption and a later drain, it refused two of eight boards for good, although it was ready and `status` showed no trouble.

## Cause

`BoardLocationCache` took every answer with a lower epoch than its entry's for that of a keeper that is behind. The era that was set aside had the higher epochs.

## Fix

An entry outranks an answer only for 2 s after a keeper has last given it. Emptying the cache at an adoption was the other option, but any lookup or sibling lane could have put the entry back.

## Cost

A keeper that is behind can now replace a newer entry. That costs a refusal and another lookup, as any stale entry does.

## Test

`StaleKnowledgeTest.anAdoptedServerForgetsWhereItsSideHadABoard`, which fails without the fix.

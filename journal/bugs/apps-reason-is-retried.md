# Clients retried an app's own reason `aborted`

## How it showed

In an independent test, an app rejected an edit as `aborted`. The Java client retried it for 30 s, and held up the later edits.

## Cause

Apps and the server share one set of reasons, and two of them tell clients to retry.

## Fix

From format 12 on, an app's `aborted` becomes `app_aborted`, and its `held` becomes `app_held` if nothing is held. The server does this, so it serves every client. The Java client also took a rejection as `out_of_order` for a refusal, and now looks at the status.

## Test

`ReservedReasonsTest`.

## Cost

A program that tests for its app's `aborted` must test for the new word.

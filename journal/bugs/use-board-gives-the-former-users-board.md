# `useBoard` gave the former user's board

## How it showed

After the provider got Ben's client, one render had Ada's board, and an effect of that render edited it in her name.

Found by an independent test that built an application on the client, in Chromium.

## Cause

The hook compared only the board's id.

## Fix

It returns a board only for the client, id and model for which it was opened.

## Cost

None.

## Test

`react.test.tsx`: "after a change of user, no render has the former user's board".

# The second half of a double click landed on a chart that had moved

## How it showed

Side by side, a double click on a crane's bar saved another crane, one on a hull selected another ship, and one on water opened a booking on the wrong board. Three unhurried clicks on Undo took back one edit.

Found by an independent test of the page, in Chromium.

## Cause

The first click opens or closes the panel, which moves the charts. `repeats.ts` ignored the rest of a double click only on buttons, and there it ignored it always.

## Fix

A chart now reports its presses to `repeats.ts` too. The rest of a double click is ignored wherever it lands, unless it holds the same part of the same ship, so that a click and a quick drag still work. A booking uses the place of the first press. On Undo and Redo, a click counts if it comes 200 ms after the last.

## Test

`repeats.spec.ts`

## What is left

A double tap on a touch screen is counted only after its second tap has acted.

# A React text field saved garbled text

## How it showed

A `textarea` was bound to `useView(board).state.notes`, with a `replace` in `onChange`. One user typed `B12` between the two spaces of `Berth  is closed`, and the board stored `Berth B is closed12`.
At a scanner's speed, letters were lost as well.

## Cause

The hook showed every change with the next frame, including the user's own. When an `onChange` handler returns, React puts the last rendered value back into the field. That moved the caret to the end, and a key that came before the frame was typed into the old text.

## Options

| Option | Verdict |
| --- | --- |
| Notify in a microtask | Too late, since React restores the field before the event's dispatch ends. Not built. |
| Call every `subscribe` listener during `edit` | It breaks the documented "at most once per frame", and each listener would compute a view for each edit of a loop. Not built. |
| A second kind of listener, `onOwnEdit`, for the hooks | Chosen. |

React reads a store's snapshot at every notification, and a view replays all pending edits. The hook's snapshot is therefore a reading that is taken only when it is rendered. A loop of edits costs one view and one render.

## Test

`text-field.spec.ts` types into a real field in Chromium, against real servers, with 150 ms between keys and with none. Both cases fail without `onOwnEdit`. `react.test.tsx` checks that a colleague's edits still wait for the frame.

## Listeners that throw

A Java watch went on past an event on which its listener had failed. This client has no such gap, because its listeners read whole views and are given no single events. `listeners.test.ts` shows that the error is reported, and that the next view has the missed edit.

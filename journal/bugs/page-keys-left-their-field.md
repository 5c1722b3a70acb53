# Keys that were meant for a field acted on the chart

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** Enter and then Backspace in a vessel's name cancelled the call. During a short loss of majority, the letters of a note acted as shortcuts.

**Cause.** Saving moved the focus to the chart. A read-only board disabled its fields, and a disabled field drops the focus.

**Fix.** A text field keeps the focus, and is read-only while it is saved. An outage disables only the buttons that edit. If a field vanishes, shortcuts stay off until the planner clicks, moves the focus or presses Escape. Backspace does not cancel a call that was picked in the search field; Delete does.

**Cost.** After saving text, the chart's keys need Escape or a click first.

**Test.** Three tests in `web/board/e2e/forms.spec.ts`: on Backspace, on a lost majority and on a vanished field.

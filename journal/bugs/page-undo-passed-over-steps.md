# Undo took back an earlier edit than the last

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A planner booked a ship, moved another to a second board, closed that board and pressed Undo. The booking was cancelled, with no message. The same happened when the last edit had been rejected, as after a lost race or a drop on a taken berth.

**Cause.** The stack searched downwards for the first step that could be taken back.

**Fix.** Only the top step is considered. If its edit was not saved, one of its boards is closed, or an attempt at it is in doubt, a notice says so. The planner goes further by "Skip this edit", or by dismissing a lasting notice that names the edit as not saved. Dropping a rejected step after one notice was considered, but a double press would then still reach the earlier edit.

**Cost.** One more click to undo past a rejected edit, or past a run of them.

**Test.** `web/board/e2e/undo.spec.ts` and `web/board/src/plan/undo.test.ts`. The latter used to assert that a rejected edit is passed over.

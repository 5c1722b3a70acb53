# A reload dropped edits under a green "Saved"

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** After 40 quick moves and a reload, 12 were missing, and the banner reported only success.

**Cause.** The page warned of unsaved typing, but took every pending edit to be in the browser's store.

**Fix.** The browser asks before it leaves while an edit is not stored. If the planner reloads all the same, the banner is red and says how many edits may be lost.

**Cost.** One question, in the moment after an edit. A browser that crashes cannot ask.

**Test.** The first test of `web/board/e2e/reload.spec.ts`.

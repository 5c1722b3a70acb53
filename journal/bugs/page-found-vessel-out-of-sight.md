# A vessel that was found stayed out of sight, beside the wrong history

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** With two boards open, a search for a vessel on the second left it out of sight, and History showed the first board.

**Cause.** The chart was scrolled for the width that it had before the panel opened. The closing dialog gave the focus back to the first board.

**Fix.** The chart is measured after the panel has opened, and the vessel's board gets the focus.

**Cost.** Nothing.

**Test.** The second test of `web/board/e2e/history.spec.ts`.

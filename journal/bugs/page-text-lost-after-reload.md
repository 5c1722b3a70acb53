# Text that was rejected after a reload was lost

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A note was pending when a colleague moved the call. After a reload the note was gone, and the banner showed an id and versions.

**Cause.** Drafts lived in the old page's memory, and the banner had no plan in which to look up names.

**Fix.** The page reads the edit's board, names the vessel, quotes the text and makes a draft of it again. A stored edit does not tell what its planner saw, so the panel shows the values that saving would replace.

**Cost.** The board is read once more if it is not open.

**Test.** The second test of `web/board/e2e/reload.spec.ts`.

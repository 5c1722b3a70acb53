# The page's history left out parts of an edit

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A new departure was missing beside a new arrival. A swap of two berths' names read "new order", or was missing.

**Cause.** Two new times were taken for a move of the same length. "New order" was the fallback for a change with no new or removed name.

**Fix.** Both times are given. New names, reused names and a new order are each described.

**Cost.** Longer entries.

**Test.** The first test of `web/board/e2e/history.spec.ts`.

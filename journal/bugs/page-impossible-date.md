# An impossible date was saved as another date

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A departure typed as 29 February 2027 was saved as 2 February.

**Cause.** Each whole time went into the draft as it was typed. What was no time stayed in the field alone, and was dropped when the field lost the focus.

**Fix.** The draft now records that a field holds no time, and cannot be saved until that is put right, even if the panel is reopened. An hour that the clocks skip is refused too; it used to become the next hour.

**Cost.** Nothing.

**Test.** "a time that does not exist…" in `web/board/e2e/forms.spec.ts`.

# The form of berths and cranes closed as if it had saved

**Found by** an independent test of the planners' page in Chromium.

**How it showed.** A planner reopened the form while a new name was pending. The edit was rejected, and the next Save closed the form without sending anything.

**Cause.** The reopened form took the plan with the pending name as its base, and so saw no change.

**Fix.** The editor alone keeps the form's rows, and whether they are being saved. A form without typing follows the plan.

**Cost.** A form that is reopened while it is being saved cannot be edited until the answer comes.

**Test.** "the quay's form, reopened…" in `web/board/e2e/forms.spec.ts`.

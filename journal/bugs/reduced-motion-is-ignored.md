# The page ignored a wish for less motion, and its accessibility test failed by chance

## How it showed

`accessibility.spec.ts` failed once in CI: a heading had a contrast of 1.57. It was the heading of a placeholder, caught while it was fading in.

Found by CI.

## Cause

The test asks for reduced motion, so that nothing fades while it measures colours. The rule for that has the selector `*`, which every other selector outweighs, so placeholders, dialogs and notices faded all the same.
A placeholder fades in after 0.3 s, so it took a slow machine to show it. The scan in `sign-in.spec.ts` did not ask for reduced motion at all.

## Fix

The rule is marked `!important`. Every scan asks for reduced motion, and the first one waits for the plan and its history, which it was meant to check.

## Test

`expectAccessible` in `axe.ts` now also fails if any element has an animation or a transition. Without the fix it does so every time, for each dialog.
With a placeholder's animation held at 0.34 s, axe-core reported the same fault as in CI before the fix, and none after it.

## Cost

None.

## The attempt to break it

A second reader held the fade at four moments, and found no fault of contrast. That reader found [a second cause of chance failures](dialog-takes-the-focus-back.md) in the same test.

# An import dropped rows, shifted cells and erased columns without a word

## How it showed

A table that was sorted together with its headings lost the calls above them. A comma in a note shifted the row's fields, if the last one was empty. A missing column erased its value in every call, and the heading "Vessel name" turned every ship into a closure.

Found by independent tests of the commands, of the platform and of the page.

## Cause

Up to 50 rows above the headings were skipped unread, surplus cells passed if they were blank, and an absent cell counted as an empty one.

## Fix

A row above the headings is a call unless it has too little of one. A row with more cells than headings is refused, and so is one that ends before a value that its call has, or a cell that has swallowed other rows. A column that is absent keeps its values, and a heading that resembles it is refused.

## Test

`CsvTest`: `aFileAsPeopleSaveItGivesTheSamePlan`, `aMistakeIsNamedWithItsRow`, `aMissingColumnOrCellErasesNothing` and `aStrayQuotationMarkSwallowsNoRow`.

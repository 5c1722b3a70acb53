# An exported note ran as a formula

## How it showed

LibreOffice computed `=1+1` behind a NUL, and `late;=1+2` if the semicolon was a separator. A second crane named `=2+3` ran too.

Found by an independent test of rights.

## Cause

Only a cell's beginning was escaped, and only white space was skipped there.

## Fix

`CsvEscapes` puts an apostrophe before each sign that follows a cell's beginning, a semicolon, a tab, a bar or a line end, whatever spaces, control characters or quotation marks lie between, and before `=` after a space. Cells with any of those separators are quoted. LibreOffice found no formula with the comma, the semicolon, the tab, the bar or the space as its separator.

## Test

`CsvTest.anyPlanComesBackAndNoSeparatorMakesAFormula`.

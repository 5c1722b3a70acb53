# Opening and saving an export replaced calls and changed values

## How it showed

After LibreOffice 7.4 had saved an unedited export, the import cancelled `000417` and booked `417`, refused the berth `01`, and wrote `1.23456789012346E+019`, `02:00:00 PM` and `03/04/27` over a reference, `14:00` and `3/4`. Ids in upper case replaced every call, and ids with a space at an end were trimmed.

Found by independent tests of the commands and of the platform.

## Cause

Only whole numbers in texts were known again, and never in names.

## Fix

No list of rewritings can be complete, since they depend on the spreadsheet's language. So an export puts an apostrophe before any text that looks like a value. Short plain numbers, such as an IMO number or a draught, are too common for that, and the import knows them again by their value (`SpreadsheetValues`, `KnownNames`). It does the same for times and booleans in files from elsewhere, and refuses a date or a shortened number that may have been made of the old text.

A plan with 100 such texts as ids, berths, cranes, headings and values came back unchanged from LibreOffice 7.4 in English, German, French, Dutch and Spanish. A first version knew only English months, and failed in two of those. Excel was not tried.

## Test

`CsvTest`: `aRewrittenValueOrNameChangesNothingUnlessItIsMarked`, `aDateThatASpreadsheetMayHaveMadeIsNotTakenForAChange`, and the seeded `anyPlanComesBackAndNoSeparatorMakesAFormula`.

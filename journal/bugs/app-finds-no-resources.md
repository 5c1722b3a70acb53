# An app found no resources in its own jar

## How it showed

An independent test of users' apps put a rule into a jar for `ServiceLoader`. The test kit rejected an edit that broke the rule, and a server confirmed it. `ResourceBundle` and `getResource` gave `app_failed`.

## Cause

The loader holds the jar in memory, and served only `getResourceAsStream`. Nor was it the thread's context loader.

## Fix

The loader gives URLs of its entries, and is the context loader during every call into the app.

An existing board must not get that loader: its log would replay to another state, and the confirmed edit above would vanish. So a jar with resources now has two versions, one for each loader. New boards get the second once format 12 is in force, since the release before could not run them.

## Tests

`JarResourcesTest` and `AppVersionsTest`.

## Cost

A jar with resources is loaded twice, and each call into its new version goes through a reflective proxy. Existing boards keep their behaviour until their state is copied to a new board.

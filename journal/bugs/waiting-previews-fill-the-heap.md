# Previews that waited for the history filled the heap

## How it showed

A few thousand previews of 4 KB each, from a token that could only read, ended a server with 1 GiB.

Found by a test that tried to break the new merges and imports, before they were released.

## Cause

Each kept a diff of up to 1 MiB, charged to nobody, while it waited for a page of the history.

## Fix

A change is charged to its request before it waits. The least limit of a diff is now 256 KiB, and the heap that a comparison needs counts the states' values as well as their bytes.

## Test

`PreviewMemoryTest`.

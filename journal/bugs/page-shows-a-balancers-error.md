# A reload showed a balancer's error instead of the kept page

## How it showed

An independent tester found it by reading.

## Cause

The service worker used its copy only if no answer came.

## Fix

It also does so for a status of 500 or more.

## Test

`offline.test.ts`.

## Cost

None.

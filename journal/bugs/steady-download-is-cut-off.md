# A steady download was cut off as stalled

## How it showed

The only client of a cluster read a cut of 134 MB at 100 Mbit/s, and was closed after 3.3 s each time.

Found by an independent test under heavy use.

## Cause

`SlowReaderGuard` saw progress only when the channel became writable, which for an HTTP answer is after its last byte.

## Fix

It compares the unsent bytes between two reviews. On Linux it also asks the kernel when it last sent data, because a full socket takes more only once a third of its buffer is free. The limit of ten idle minutes likewise counts the bytes of a download.

## Cost

A slow download keeps its whole answer in memory until it ends, and other large reads may be refused meanwhile.

## Test

`SteadyReadersTest.aSteadyDownloadOfALargeAnswerIsNotCutOff`.

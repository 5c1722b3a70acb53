# Clients took the descriptors that the log needed

## How it showed

With 32 lanes and a limit of 4,096 descriptors, idle clients within the stated limit took the last one. Edits stopped for as long as they stayed.

Found by an independent test of the platform.

## Cause

The gateway left a fixed 1,024 descriptors, but the server keeps every file of its logs and its history open.

## Fix

`DescriptorWatch` counts the open descriptors once a second, and clients get what leaves 1,024 free. If the files outgrow half of those, it closes connections.

## Test

`DescriptorWatchTest`.

## Cost

A server with a low limit takes fewer clients, and `tessera_gateway_max_connections` varies.

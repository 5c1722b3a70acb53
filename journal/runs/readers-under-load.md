# The feed, the past, the listing and search under load

`./tessera bench --workload readers` offers half the peak, and beside it `./tessera bench read` takes its steps. `readers-large` has boards of ten times the size. Each step's line gives what the readers waited, and what the edits did.

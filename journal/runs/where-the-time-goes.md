# Where the time goes at full size

## The question, written before the run

At Harborline's full size, with 800 one-core servers, 20,000 boards and 150,000 edits a second, where does a typical edit spend its time, and where do the slowest 1%?
Are the machines busy, or do they wait, and why are the last ones last? One machine cannot answer, since it has neither 800 kernels and disks nor the traffic between unrelated servers.
A surge to three times the load then looks for the limit.

# Nine servers on separate machines

**The question, written before the run.** Do nine servers of eight cores, with the load on other machines, carry 150,000 edits a second for five minutes with a p99 of 50 ms? Do they ride out a pause, a return and a narrow link near their limit?
On one machine the generator shares the servers' cores, and is full at that rate. The software tunnels between the machines may decide the answer, so they are measured first.

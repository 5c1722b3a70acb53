# 99 servers of one core, through every fault

**The question, written before the run.** Do stand-ins, the front log and the handling of slow servers work on real kernels? 99 one-core servers in three zones carry 70% of their share of Harborline's load, while one loses power, one has a narrow link, one is throttled to a third of its core, a zone is cut off, another server loses power a minute later, and then all do.
One machine has neither 99 cores nor 99 disks that can lose power. The answer also decides whether a run of 800 servers is worth its machines yet.

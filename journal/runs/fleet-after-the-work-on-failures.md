# 99 and 800 servers after the work on failures

**The question, written before the runs.** Among 800 one-core servers at Harborline's full load, is the longest wait after a zone's loss now under 6 s, does no board stop if a restart came just before, and does the feed keep up within 2 s?
Those three misses showed only at that size, where thousands of boards need one slow machine, and a consumer's boards lie on hundreds of servers. A run of 99 servers comes first, to find what it can for a ninth of the machines.

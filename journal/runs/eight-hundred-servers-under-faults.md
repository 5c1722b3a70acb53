# 800 servers under faults

**The question, written before the run.** Does the directory carry the 15,000 stand-ins of a lost zone, and how soon do 20,000 boards work after all servers lose power? What do a feed and a search over all boards cost at that size, and where does an edit's time go now that there is a front log?
[99 servers](ninety-nine-servers.md) cannot answer. Their directory had a ninth of the work, most of them were keepers, and they had little traffic between unrelated servers.
